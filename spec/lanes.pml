/*
 * One lane, for the one term that it lives: its batches, their acks and echoes, and what a voter times.
 *
 * A run first picks a tree of BATCHES batches, so the owner may sign any rivals, and may give any of
 * them to any voter. The LIARS ack whatever they like to whomever they like. So a step MAY be taken once
 * the liars' acks would allow it, and MUST be taken only once the honest acks alone do. When no step
 * that must be taken is left, the run is at rest, and the promises about progress are asserted.
 * The leader is honest.
 */

#include "quorum.pml"

#ifndef BATCHES
#define BATCHES 3
#endif
/* How far past its final position a voter acks by itself. Batches are 1 or 2 long. */
#define WINDOW 3

#if defined(WEAK_ECHO_EARLY)
#define ECHO F
#elif defined(WEAK_ECHO_LATE)
#define ECHO (NEEDED + 1)
#elif defined(WEAK_NO_ECHO)
#define ECHO (N + 1)
#elif defined(WEAK_ECHO_SITE)
#define ECHO (F + 1)
#else
#define ECHO (N - QUORUM + 1)
#endif

/* Batch 0 stands for the lane's start. A position is the batch that ends at it. */
byte before[BATCHES + 1], end[BATCHES + 1], earlier[BATCHES + 1];
#define START(b) end[before[b]]
#define FOLLOWS(b, a) HAS(earlier[b], a)

/* What each honest voter holds, what it has acked, and the final position that it knows. */
byte held[HONEST], acked[HONEST], known[HONEST];

/* The positions in the newest confirmed cut, and in the cut of the highest certificate. */
byte named, final;

byte acks;
hidden byte i, j, holders, resting, swap;

inline count(b) {
	acks = 0;
	holders = 0;
	EACH(j, 0, HONEST - 1)
		acks = acks + HAS(acked[j], b);
		holders = holders + HAS(held[j], b)
	END(j)
}

#define AHEAD(v, b) (START(b) >= end[known[v]])
#define MAY_HOLD(v, b) (AHEAD(v, b) && end[b] <= end[known[v]] + WINDOW)
#define OWES_ACK(v, b) (!HAS(acked[v], b) && AHEAD(v, b) && (HAS(held[v], b) || acks >= ECHO))
#define MAY_BE_DUE (acks + LIARS >= QUORUM)

#ifdef WEAK_NO_CHAIN
/* A position is only an offset, so a voter cannot tell that a batch which passes it is on another branch. */
#define TIMED(b) (end[b] > end[named] && START(b) <= end[named])
#else
#define TIMED(b) (before[b] == named)
#endif

inline forget(v, position) {
	EACH(j, 1, BATCHES)
		if
		:: START(j) < end[position] -> held[v] = held[v] & ~(1 << j); acked[v] = acked[v] & ~(1 << j)
		:: else
		fi
	END(j)
}

#define RANK(v) (known[v] << 16 | held[v] << 8 | acked[v])
#define SWAP(list) swap = list[i]; list[i] = list[j]; list[j] = swap

inline sort_voters() {
	EACH(i, 0, HONEST - 2)
		EACH(j, i + 1, HONEST - 1)
			if
			:: RANK(j) > RANK(i) ->
				printf("> (voters %d and %d swap numbers)\n", i, j);
				SWAP(held); SWAP(acked); SWAP(known)
			:: else
			fi
		END(j)
	END(i)
}

inline check() {
	resting = true;
	EACH(i, 1, BATCHES)
		count(i);
		/* An honest voter, and one of any quorum, can serve each batch that a cut may name, or has named above the certificate. */
		assert(holders > 0 && holders + LIARS > N - QUORUM || !(MAY_BE_DUE && FOLLOWS(i, named) || FOLLOWS(named, i)) || FOLLOWS(final, i));
		EACH(j, 0, HONEST - 1) resting = resting && !OWES_ACK(j, i) && known[j] == final END(j);
		resting = resting && !(acks >= QUORUM && before[i] == named)
	END(i);
	EACH(i, 1, BATCHES)
		count(i);
		/* No voter is left timing a batch that the honest leader cannot name. */
		assert(!resting || !(MAY_BE_DUE && TIMED(i)));
		/* Every voter can admit what the leader named. */
		assert(!resting || !FOLLOWS(named, i) || FOLLOWS(final, i) || acks >= QUORUM);
#ifdef REACH_RIVALS
		assert(!(resting && MAY_BE_DUE && named > 0 && !FOLLOWS(named, i) && !FOLLOWS(i, named)));
#endif
#ifdef REACH_ONE_HOLDER
		assert(!(named == i && holders == 1 && final == 0));
#endif
	END(i)
}

active proctype lane() {
	byte v, b;
	atomic {
		earlier[0] = 1;
		EACH(b, 1, BATCHES)
			PICK(before[b], before[b - 1], b - 1);
			PICK(end[b], START(b) + 1, START(b) + 2);
			earlier[b] = earlier[before[b]] | (1 << b);
			printf("> batch %d follows batch %d, and ends at %d\n", b, before[b], end[b])
		END(b)
	};
	do
	:: atomic {
		PICK(v, 0, HONEST - 1);
		PICK(b, 1, BATCHES);
		count(b);
		if
		:: d_step { MAY_HOLD(v, b) && !HAS(held[v], b) ->
			printf("> voter %d is given batch %d, and acks it\n", v, b);
			held[v] = held[v] | (1 << b);
			acked[v] = acked[v] | (1 << b) }
		:: d_step { !HAS(acked[v], b) && AHEAD(v, b) && (HAS(held[v], b) || acks + LIARS >= ECHO) ->
			printf("> voter %d acks batch %d\n", v, b);
			acked[v] = acked[v] | (1 << b) }
		:: d_step { v == 0 && MAY_BE_DUE && before[b] == named ->
			printf("> a cut names batch %d\n", b);
			named = b;
#ifdef WEAK_FORGET_EARLY
			EACH(i, 0, HONEST - 1) forget(i, b) END(i)
#endif
			}
		:: d_step { v == 0 && FOLLOWS(named, b) && before[b] == final -> printf("> it is certified up to batch %d\n", b); final = b }
		:: d_step { b == final && known[v] != b -> printf("> voter %d learns of the certificate\n", v); known[v] = b; forget(v, b) }
		:: skip
		fi;
		d_step { sort_voters(); check(); acks = 0; v = 0; b = 0 }
	}
	od
}
