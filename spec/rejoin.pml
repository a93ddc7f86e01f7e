/*
 * Lost memory. Member 0 rejoins as a new incarnation, and any blocks may hold its rejoin.
 *
 * The old incarnation is a voter of its own that is never stopped, which covers losing the disk at
 * any moment, a witness that shows it to be old at any moment, and also a copy of the old disk that is still
 * running somewhere. No certificate with its votes may halt a controller.
 *
 * With ALIAS, the new incarnation was asked for by a run that has ended, and the old disk holds both. It passes its memory from one to
 * the other whenever it likes, but for its last prepare vote, which must bind it no more.
 */

#define VOTERS (HONEST + 1)
#define FIRST_ALIKE 1
#define OLD 0
#define NEW HONEST
#define MEMBER(v) ((v) == NEW -> OLD : (v))

/* The blocks whose view names the new incarnation. */
byte renamed;
/* The final block that the new incarnation caught up to, or 0 until it has. */
byte caught_up;

/* Whether the view at the parent of b names the incarnation v. */
#ifdef WEAK_NO_REJOIN
#define CURRENT(v, b) true
#else
#define CURRENT(v, b) (MEMBER(v) != OLD || HAS(renamed, parent[b]) == ((v) == NEW))
#endif

#ifdef ALIAS
#define MAY_ENTER(v) ((v) != resting)
#define ABOVE_BASE(v, b) ((v) != resting && DESCENDS(parent[b], caught_up))
#else
#define MAY_ENTER(v) ((v) != NEW || caught_up > 0)
#define ABOVE_BASE(v, b) ((v) != NEW || caught_up > 0 && DESCENDS(parent[b], caught_up))
#endif
#ifdef WEAK_OWN_INCARNATION
#define MAY_VOTE(v, b) ABOVE_BASE(v, b)
#else
#define MAY_VOTE(v, b) (ABOVE_BASE(v, b) && CURRENT(v, b))
#endif
#ifndef WEAK_ANY_HANDOVER
#define HANDOVER_COUNTS(v, b) CURRENT(v, b)
#endif

#include "rules.pml"

#if defined(WEAK_REJOIN_ON_LOCK)
#define MAY_START(b) (HAS(locked, b) && HAS(renamed, b))
#elif defined(WEAK_NO_REJOIN)
#define MAY_START(b) HAS(certified, b)
#else
#define MAY_START(b) (HAS(certified, b) && HAS(renamed, b))
#endif

#ifdef ALIAS
/* The incarnation that the disk does not sign as just now. */
byte resting = NEW;
#endif
#ifdef WEAK_ALIAS_BOUND
#define UNBOUND(v, b) true
#else
#define UNBOUND(v, b) (voter[v].last == 0 || HAS(certified, b) && height[voter[v].last] <= height[b] && DESCENDS(b, caught_up))
#endif

active proctype cluster() {
	byte v, b;
	atomic {
		grow_tree(b);
		EACH(b, 1, BLOCKS)
			if
			:: renamed = renamed | (1 << b); printf("> block %d names the new incarnation\n", b)
			:: !HAS(renamed, parent[b])
			fi
		END(b)
	};
	do
	:: atomic { step(v, b); settle(v, b) }
#ifdef REACH_REJOINED
	:: assert(voter[NEW].handed[2] == NONE || term[voter[NEW].lock] < 2)
#endif
#ifdef ALIAS
	:: atomic {
		v = OLD + NEW - resting;
		PICK(b, 1, BLOCKS);
		if
		:: UNBOUND(v, b) ->
			printf("> voter %d passes its memory to voter %d\n", v, resting);
			voter[resting].now = voter[v].now; voter[resting].lock = voter[v].lock;
			voter[resting].last = 0;
			caught_up = (voter[v].last != 0 && HAS(certified, b) -> b : caught_up);
			voter[resting].handed[voter[v].now] = (voter[v].now > 1 -> voter[v].lock : 0);
			resting = v
		:: else
		fi;
		v = 0; b = 0
	}
#else
	:: atomic {
		caught_up == 0 ->
		PICK(b, 1, BLOCKS);
		if
		:: MAY_START(b) ->
			printf("> the new incarnation of voter 0 starts as voter %d, at block %d\n", NEW, b);
			caught_up = b; voter[NEW].lock = b; voter[NEW].now = term[b]
		:: else
		fi;
		b = 0
	}
#endif
	od
}
