/*
 * The ordering rules of internal/replica/consensus, shared by every model here.
 *
 * A run first picks a tree of BLOCKS blocks, each with a term. Every one of them counts as
 * proposed, so every leader may lie in any way. The LIARS vote for everything and hand over any
 * real lock, so a quorum needs only QUORUM - LIARS honest voters. A message, once sent, may be
 * used by anyone at any later time, or never.
 *
 * Defining a WEAK_ name weakens one rule. Defining a REACH_ name asserts that some case never
 * arises, and must fail.
 */

#include "quorum.pml"

#ifndef BLOCKS
#define BLOCKS 3
#endif
#ifndef TERMS
#define TERMS 2
#endif

/* What a model may change. Voters from FIRST_ALIKE up to HONEST are interchangeable. */
#ifndef VOTERS
#define VOTERS HONEST
#endif
#ifndef FIRST_ALIKE
#define FIRST_ALIKE 0
#endif
#ifndef MEMBER
#define MEMBER(v) (v)
#endif
#ifndef MAY_VOTE
#define MAY_VOTE(v, b) true
#endif
#ifndef MAY_ENTER
#define MAY_ENTER(v) true
#endif
#ifndef ON_SEND
#define ON_SEND(v) skip
#endif
#ifndef PROMISED
#define PROMISED(b) true
#endif
#ifndef MAY_PREPARE
#define MAY_PREPARE(v, b) true
#endif
#ifndef ON_PREPARE
#define ON_PREPARE(v, b) skip
#endif
#ifndef HANDOVER_COUNTS
#define HANDOVER_COUNTS(v, b) true
#endif

/* Block 0 is the anchor. A set of blocks has one bit for each. */
byte parent[BLOCKS + 1], term[BLOCKS + 1], height[BLOCKS + 1];
byte ancestors[BLOCKS + 1]; /* The block itself is one. */

#define DESCENDS(b, a) HAS(ancestors[b], a)
#define ONE_CHAIN(a, b) (DESCENDS(a, b) || DESCENDS(b, a))
#ifdef WEAK_LOCK_ORDER
#define MARK(b) (height[b] * 16 + term[b])
#else
#define MARK(b) (term[b] * 16 + height[b])
#endif

#define NONE 7

typedef Voter {
	byte now;   /* The present term. */
	byte last;  /* The block last prepared in it, or 0. */
	byte lock;  /* The least that it must hand over: the highest block that it voted to commit. */
	byte prepared, committed;
	bit awaited; /* A probe waits for its answer. */
	byte handed[TERMS + 1] /* The lock in each term's handover, or NONE. */
};
Voter voter[VOTERS];
hidden Voter spare;

/* The sets of blocks with a lock and with a certificate. They follow from the votes. */
byte locked = 1, certified = 1;

hidden byte i, j, k, members, count, first, lock_shown, base, fits;

inline count_members() {
	count = 0;
	do
	:: members == 0 -> break
	:: else -> count = count + (members & 1); members = members >> 1
	od
}

/* Trees that differ only in their numbering are mostly left out. */
inline grow_tree(b) {
	ancestors[0] = 1;
	EACH(b, 1, BLOCKS)
		PICK(parent[b], parent[b - 1], b - 1);
		PICK(term[b], (parent[b] == parent[b - 1] && b > 1 -> term[b - 1] : (parent[b] > 0 -> term[parent[b]] : 1)), TERMS);
		height[b] = height[parent[b]] + 1;
		ancestors[b] = ancestors[parent[b]] | (1 << b);
		printf("> block %d is of term %d, and a child of block %d\n", b, term[b], parent[b])
	END(b);
	d_step {
		EACH(i, 0, VOTERS - 1)
			voter[i].now = 1;
			EACH(j, 2, TERMS) voter[i].handed[j] = NONE END(j)
		END(i)
	}
}

/*
 * Rule 3, and the handover of rule 4. A voter may enter any later term at any time, which covers a
 * quorum of complaints, a lock of a later term, and a term adopted at a restart.
 */
inline enter(v, t) {
	printf("> voter %d enters term %d, holding the lock of block %d\n", v, t, voter[v].lock);
	ON_SEND(v);
	voter[v].now = t;
	voter[v].last = 0;
#ifdef WEAK_HANDOVER_FORGETS
	voter[v].handed[t] = 0
#else
	voter[v].handed[t] = voter[v].lock
#endif
}

/*
 * A vote depends on nothing from a later term, so any run can be reordered term by term. LOCKSTEP
 * explores only such runs, which reaches larger bounds. It is unsound if a voter can go back a term.
 */
inline enter_together(t) {
	EACH(i, 0, VOTERS - 1)
		voter[i].handed[voter[i].now] = (voter[i].now > 1 -> NONE : 0);
		voter[i].prepared = 0;
		voter[i].committed = 0;
		enter(i, t)
	END(i)
}

/* Sets fits if some quorum of handovers justifies the block first, to a voter at base. */
inline check_opening() {
	EACH(lock_shown, 0, BLOCKS)
		members = 0;
		EACH(k, 0, VOTERS - 1)
			if
			:: voter[k].handed[term[first]] != NONE && HANDOVER_COUNTS(k, first) &&
			   MARK(voter[k].handed[term[first]]) <= MARK(lock_shown) ->
				members = members | (1 << MEMBER(k))
			:: else
			fi
		END(k);
		count_members();
#if defined(WEAK_OPENING_QUORUM)
		count++;
#endif
		if
		:: count >= NEEDED && (
#if defined(WEAK_OPENING_DESCENT)
		   true ||
#elif defined(WEAK_BASE_BY_HEIGHT)
		   height[lock_shown] <= height[base] ||
#endif
		   /* The highest lock is no higher than the base, and is not even verified; */
		   MARK(lock_shown) <= MARK(base) ||
		   /* or it is real, and the block descends from it. */
		   HAS(locked, lock_shown) && term[lock_shown] < term[first] && DESCENDS(first, lock_shown)) ->
#ifdef REACH_BASE
			assert(DESCENDS(first, lock_shown));
#endif
			fits = true
		:: else
		fi
	END(lock_shown)
}

/* Rule 4. Sets fits if b, or an ancestor in its term, is under a lock or has a good opening. */
inline check_justified(b) {
	first = b;
	do
	:: term[parent[first]] == term[b] -> first = parent[first]
	:: else -> break
	od;
	EACH(j, 1, BLOCKS)
		fits = fits || HAS(locked, j) && DESCENDS(j, first) && term[j] == term[b]
	END(j);
	check_opening()
}

#ifdef WEAK_OLD_TERM
#define IN_TERM(v, b) (term[b] <= voter[v].now)
#else
#define IN_TERM(v, b) (term[b] == voter[v].now)
#endif

#if defined(WEAK_DESCENT)
#define FOLLOWS(b, last) (height[b] > height[last])
#elif defined(WEAK_EXCEPTION)
#define FOLLOWS(b, last) (height[last] <= height[base] + 1 || DESCENDS(b, last))
#else
#define FOLLOWS(b, last) (height[last] <= height[base] || DESCENDS(b, last))
#endif

/* Rule 1, with its exception. The voter's base is whichever final ancestor lets it vote. */
inline prepare(v, b) {
	fits = false;
	EACH(base, 0, BLOCKS)
		if
		:: !fits && HAS(certified, base) && DESCENDS(parent[b], base) && FOLLOWS(b, voter[v].last) -> check_justified(b)
		:: else
		fi
	END(base);
	if
	:: fits ->
#ifdef REACH_EXCEPTION
		assert(DESCENDS(b, voter[v].last));
#endif
		printf("> voter %d prepares block %d\n", v, b);
		ON_SEND(v);
		ON_PREPARE(v, b);
		voter[v].prepared = voter[v].prepared | (1 << b);
		voter[v].last = b
	:: else
	fi
}

/* Rule 2. */
inline commit(v, b) {
	printf("> voter %d votes to commit block %d\n", v, b);
	ON_SEND(v);
	voter[v].committed = voter[v].committed | (1 << b);
	voter[v].lock = (HAS(locked, b) && MARK(b) > MARK(voter[v].lock) -> b : voter[v].lock)
}

#ifdef WEAK_NO_LOCK
#define MAY_COMMIT(v, b) HAS(voter[v].prepared | locked, b)
#else
#define MAY_COMMIT(v, b) HAS(locked, b)
#endif

/* Locks and certificates count distinct members, whatever their incarnations. */
inline tally(commits, set) {
	EACH(j, 1, BLOCKS)
		members = 0;
		EACH(k, 0, VOTERS - 1) members = members | (HAS((commits -> voter[k].committed : voter[k].prepared), j) << MEMBER(k)) END(k);
		count_members();
		set = set | ((count >= NEEDED) << j)
	END(j)
}

inline copy(to, from) {
	to.now = from.now; to.last = from.last; to.lock = from.lock;
	to.prepared = from.prepared; to.committed = from.committed; to.awaited = from.awaited;
	EACH(k, 2, TERMS) to.handed[k] = from.handed[k] END(k)
}

#define RANK(x) (x.awaited << 30 | x.prepared << 22 | x.committed << 15 | x.now << 12 | x.last << 9 | x.lock << 6 | x.handed[TERMS] << 3 | x.handed[2])

/* Sorting interchangeable voters makes states that differ only in their order one. */
inline sort_voters() {
	EACH(i, FIRST_ALIKE, HONEST - 2)
		EACH(j, i + 1, HONEST - 1)
			if
			:: RANK(voter[j]) > RANK(voter[i]) ->
				printf("> (voters %d and %d swap numbers)\n", i, j);
				copy(spare, voter[i]); copy(voter[i], voter[j]); copy(voter[j], spare)
			:: else
			fi
		END(j)
	END(i)
}

/* What a controller halts on, given the certificates of two blocks, the lower first. */
#define CONFLICT(a, b) (height[a] == height[b] && a != b || height[a] + 1 == height[b] && parent[b] != a || height[a] < height[b] && term[a] > term[b])

/* The promises: all final blocks lie on one chain, and no two certificates halt a controller unless that has failed. */
inline check_agreement() {
	EACH(i, 1, BLOCKS)
		EACH(j, 1, BLOCKS)
#ifdef REACH_HALT
			assert(!HAS(certified, i) || !HAS(certified, j) || !CONFLICT(i, j));
#else
			assert(!HAS(certified, i) || !HAS(certified, j) || !PROMISED(i) || ONE_CHAIN(i, j));
#endif
			assert(!CONFLICT(i, j) || !ONE_CHAIN(i, j))
#ifdef REACH_FORK
			; assert(!(HAS(certified, i) && term[i] == TERMS && HAS(locked, j) && !ONE_CHAIN(i, j) && parent[i] > 0))
#endif
		END(j)
	END(i)
}

/*
 * One step by one honest voter. It picks v and b, and may find nothing to do. A vote beyond a
 * quorum would only bind the voter further, so none is cast.
 */
inline step(v, b) {
	PICK(v, 0, VOTERS - 1);
	PICK(b, 1, BLOCKS);
	if
#ifdef LOCKSTEP
	:: d_step { v == 0 && term[b] > voter[v].now -> enter_together(term[b]) }
#else
	:: d_step { term[b] > voter[v].now && MAY_ENTER(v) -> enter(v, term[b]) }
#endif
	:: d_step { IN_TERM(v, b) && MAY_VOTE(v, b) && MAY_PREPARE(v, b) && !HAS(voter[v].prepared | locked, b) -> prepare(v, b); tally(false, locked) }
	:: d_step { IN_TERM(v, b) && MAY_VOTE(v, b) && MAY_COMMIT(v, b) && !HAS(certified, b) -> commit(v, b); tally(true, certified); locked = locked | certified }
	:: skip
	fi
}

/* Who made up a finished quorum no longer matters. */
inline settle(v, b) {
	d_step {
		EACH(i, 0, VOTERS - 1)
			voter[i].prepared = voter[i].prepared & ~locked;
			voter[i].committed = voter[i].committed & ~certified
		END(i);
		sort_voters();
		check_agreement();
		v = 0;
		b = 0
	}
}
