/*
 * One term's cuts under a lying leader, from its opening on.
 *
 * A run first picks a tree of CUTS cuts, all signed. The leader shows any of them to any voter, and a
 * voter's own tests of a cut (its tokens, its clock, which batches it finds due) pass or fail at will.
 * A voter stops its clock when a cut is confirmed, and ending a term takes the complaint of every honest
 * voter. So the promise, asserted when no step that must be taken is left, is that a leader cannot stop
 * one voter's clock without either letting all finish the block or giving all a reason to complain.
 */

#include "quorum.pml"

#ifndef CUTS
#define CUTS 3
#endif

#if defined(WEAK_NO_ECHO)
#define ECHO (N + 1)
#elif defined(WEAK_ECHO_EARLY)
#define ECHO F
#else
#define ECHO (N - QUORUM + 1)
#endif
#ifdef WEAK_CONFIRM_EARLY
#define CONFIRM (QUORUM - 1)
#else
#define CONFIRM QUORUM
#endif

/* Cut 0 is the lock's. Its children are openings. */
byte parent[CUTS + 1], height[CUTS + 1], ancestors[CUTS + 1], level[CUTS + 1];

/* What each honest voter holds: the first cut that it was shown at each height. It acks those that it admits, by forwarding them. */
byte held[HONEST], admitted[HONEST];
/* The cuts that passed some honest voter's own tests. */
byte tested = 1;
/* Whether each voter holds handovers that justify the opening that it admitted. */
bit justified[HONEST];

byte acks;
hidden byte i, j, resting, forwarded, exposed, swap, able;

inline count(c) {
	acks = 0;
	EACH(j, 0, HONEST - 1) acks = acks + HAS(admitted[j], c) END(j)
}

#define MAY_HOLD(v, c) ((held[v] & level[c] & ~(1 << c)) == 0)
#define FREE(v, c) (!HAS(admitted[v], c) && MAY_HOLD(v, c))

#ifdef WEAK_ORPHANS
#define OWES_PARENT(v, c) false
#else
/* The parent of an admitted cut is admitted as soon as it comes. */
#define OWES_PARENT(v, c) (HAS(admitted[v], c) && FREE(v, parent[c]))
#endif

#define RANK(v) (held[v] << 9 | admitted[v] << 1 | justified[v])
#define SWAP(list) swap = list[i]; list[i] = list[j]; list[j] = swap

inline check() {
	EACH(i, 0, HONEST - 2)
		EACH(j, i + 1, HONEST - 1)
			if
			:: RANK(j) > RANK(i) ->
				printf("> (voters %d and %d swap numbers)\n", i, j);
				SWAP(held); SWAP(admitted); SWAP(justified)
			:: else
			fi
		END(j)
	END(i);
	forwarded = 0;
#ifndef WEAK_NO_FORWARDING
	EACH(j, 0, HONEST - 1) forwarded = forwarded | admitted[j] END(j);
#endif
#if !defined(WEAK_NO_FORWARDING) && !defined(WEAK_PROOF_KEPT)
	/* A voter that is shown a rival of a cut that it holds sends both to all. */
	EACH(i, 1, CUTS)
		EACH(j, 0, HONEST - 1)
			forwarded = forwarded | (HAS(forwarded, i) -> held[j] & level[i] : 0)
		END(j)
	END(i);
#endif
	resting = true;
	exposed = false;
	EACH(i, 1, CUTS)
		count(i);
		/* Each cut that is admitted has passed the tests of some honest voter. */
		assert(acks == 0 || HAS(tested, i));
		exposed = exposed || HAS(forwarded, i) && (forwarded & level[i] & ~(1 << i)) != 0;
		EACH(j, 0, HONEST - 1) resting = resting && !(acks >= ECHO && FREE(j, i)) && !OWES_PARENT(j, i) END(j)
	END(i);
	EACH(i, 1, CUTS)
		count(i);
		able = 0;
		EACH(j, 0, HONEST - 1) able = able + ((admitted[j] & ancestors[i]) == ancestors[i] && justified[j]) END(j);
		assert(!resting || acks + LIARS < CONFIRM || able == HONEST || exposed);
#ifdef REACH_SPLIT
		assert(!(resting && acks + LIARS >= CONFIRM && acks < HONEST));
#endif
	END(i)
}

active proctype term() {
	byte v, c;
	atomic {
		ancestors[0] = 1;
		EACH(c, 1, CUTS)
			PICK(parent[c], parent[c - 1], c - 1);
			height[c] = height[parent[c]] + 1;
			ancestors[c] = ancestors[parent[c]] | (1 << c);
			printf("> cut %d is a child of cut %d\n", c, parent[c])
		END(c);
		d_step {
			EACH(i, 1, CUTS)
				EACH(j, 1, CUTS) level[i] = level[i] | ((height[i] == height[j]) << j) END(j)
			END(i);
			EACH(i, 0, HONEST - 1) held[i] = 1; admitted[i] = 1 END(i)
		}
	};
	do
	:: atomic {
		PICK(v, 0, HONEST - 1);
		PICK(c, 1, CUTS);
		count(c);
		if
		:: d_step { !HAS(held[v], c) && MAY_HOLD(v, c) -> printf("> voter %d is shown cut %d\n", v, c); held[v] = held[v] | (1 << c) }
		:: d_step { FREE(v, c) && HAS(admitted[v], parent[c]) ->
			printf("> voter %d admits cut %d by its own tests\n", v, c);
			justified[v] = justified[v] || parent[c] == 0;
			held[v] = held[v] | (1 << c);
			admitted[v] = admitted[v] | (1 << c);
			tested = tested | (1 << c) }
		:: d_step { FREE(v, c) && acks + LIARS >= ECHO ->
			printf("> voter %d admits cut %d on the others' acks\n", v, c);
#ifndef WEAK_UNBOUND_OPENING
			/* The opening's hash covers its handovers, so they are the ones that an honest voter checked. */
			justified[v] = true;
#endif
			held[v] = held[v] | (1 << c);
			/* It admits the ancestors too, as far down as it holds them. */
			i = c;
			do
			:: i > 0 && HAS(held[v], i) -> admitted[v] = admitted[v] | (1 << i); i = parent[i]
			:: else -> break
			od;
			skip }
		:: d_step { OWES_PARENT(v, c) && HAS(held[v], parent[c]) ->
			printf("> voter %d admits the parent of cut %d\n", v, c);
			admitted[v] = admitted[v] | (1 << parent[c]) }
		:: skip
		fi;
		d_step { check(); acks = 0; v = 0; c = 0 }
	}
	od
}
