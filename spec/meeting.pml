/*
 * Two epochs meet. An order has removed a whole quorum, liars included, whose honest members were down or paused. They come back in any
 * order, within reach of the members that the order kept. Each meets its peers one by one, and a meeting tells both sides.
 * The liars say that they vote, and tell nothing. No old quorum may give a receipt. A meeting takes no time here; the code waits for one promised latency.
 */

#include "quorum.pml"

#define ALL ((1 << HONEST) - 1)

/* A member that is returning votes, but gives no receipt. */
mtype = { down, paused, starting, returning, serving, told };
mtype state[HONEST];
byte met[HONEST], voters, i;

inline count_voters() {
	voters = LIARS;
	EACH(i, 0, HONEST - 1) voters = voters + (state[i] == serving || state[i] == returning) END(i)
}

active proctype cluster() {
	byte m, peer;
	atomic {
		EACH(m, 0, HONEST - 1)
			met[m] = 1 << m;
			if
			:: m >= NEEDED -> state[m] = told
			:: m < NEEDED -> state[m] = down
			:: m < NEEDED -> state[m] = paused
			fi
		END(m)
	}
	do
	:: atomic {
		PICK(m, 0, HONEST - 1);
		PICK(peer, 0, HONEST - 1);
		count_voters();
		if
		:: state[m] == down ->
			printf("> member %d starts\n", m);
#ifdef WEAK_NO_MEETING
			state[m] = serving
#else
			state[m] = starting
#endif
		:: state[m] == paused ->
			printf("> member %d goes on\n", m);
#ifdef WEAK_RETURN
			state[m] = serving
#else
			state[m] = returning
#endif
		:: state[m] != down && state[m] != paused ->
			printf("> member %d calls member %d\n", m, peer);
			met[m] = met[m] | 1 << peer;
			if
			:: state[peer] == told -> state[m] = told; met[m] = ALL
			:: state[m] == told && state[peer] != down && state[peer] != paused -> state[peer] = told; met[peer] = ALL
			:: else
			fi
		:: state[m] == starting && voters > F ->
			printf("> member %d votes, since %d peers do\n", m, voters);
#ifdef WEAK_SHORT_CUT
			state[m] = serving
#else
			state[m] = returning
#endif
		:: (state[m] == starting || state[m] == returning) && met[m] == ALL -> state[m] = serving
		:: state[m] == serving && voters >= QUORUM ->
			printf("> member %d gives a receipt in the old epoch\n", m);
			assert(false)
		:: skip
		fi;
		m = 0; peer = 0; voters = 0; i = 0
	}
	od
}
