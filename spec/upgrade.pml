/*
 * Two releases in one epoch. Any block may begin with the move to the later rules, whether or not the operators have signed
 * for it. An honest controller is restarted with either release at any time, and keeps its promises. The earlier release
 * prepares no block under the later rules, and halts on the lock of one.
 */

#define MAY_PREPARE(v, b) (!HAS(moved, b) || KNOWS(v) && SIGNED(b))
#define MAY_VOTE(v, b) (!HALTED(v))
#define MAY_ENTER(v) (!HALTED(v))
#define HALTED(v) (!HAS(upgraded, v) && HAS(moved, voter[v].lock))

#ifdef WEAK_OLD_PREPARES
#define KNOWS(v) true
#else
#define KNOWS(v) HAS(upgraded, v)
#endif

#ifdef WEAK_UNSIGNED_MOVE
#define SIGNED(b) true
#else
#define SIGNED(b) HAS(backed, b)
#endif

/* Voters differ in their releases, so none stands for another. */
#define FIRST_ALIKE HONEST

/* The blocks under the later rules, and those of them whose move the operators have signed for. */
byte moved, backed;
/* The voters that run the later release, and those that ever have. */
byte upgraded, ever;

#include "rules.pml"

inline restart(v) {
	printf("> voter %d restarts with the other release\n", v);
	upgraded = upgraded ^ (1 << v);
	ever = ever | upgraded;
#ifdef WEAK_ROLLBACK_FORGETS
	voter[v].lock = (HALTED(v) -> 0 : voter[v].lock);
#endif
}

/* The way back ends only on the operators' word, and only once the honest part of a quorum has been upgraded. */
inline check_move() {
	members = ever;
	count_members();
	assert((locked & moved) == (locked & backed));
	assert((locked & moved) == 0 || count >= NEEDED);
#ifdef REACH_MIXED
	assert((certified & moved) == 0 || upgraded == ever);
#endif
}

active proctype cluster() {
	byte v, b;
	atomic {
		grow_tree(b);
		EACH(b, 1, BLOCKS)
			if
			:: moved = moved | (HAS(moved, parent[b]) << b); backed = backed | (HAS(backed, parent[b]) << b)
			:: !HAS(moved, parent[b]) -> moved = moved | (1 << b); printf("> block %d moves the rules, and nobody has signed\n", b)
			:: !HAS(moved, parent[b]) -> moved = moved | (1 << b); backed = backed | (1 << b); printf("> block %d finalizes\n", b)
			fi
		END(b)
	};
	do
	:: atomic { step(v, b); settle(v, b); d_step { check_move() } }
	:: atomic { PICK(v, 0, VOTERS - 1); restart(v); v = 0 }
	od
}
