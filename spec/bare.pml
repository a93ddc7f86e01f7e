/*
 * When to ask for a rejoin. More members than a quorum can do without run on empty folders, as on bare mount points, and each may get
 * its own folder back. A request waits at the peers until a block takes it, and from then on the old folder cannot vote.
 *
 * A member asks only if enough voters to make a quorum with it have answered a ping with a lock below what it has applied since.
 * So no request is made unless a block was certified during that run. WEAK_ASK_ON_CATCH_UP takes any new certificate for enough.
 *
 * This is about progress alone, so nobody lies: liars that claim low locks can have a member ask. rejoin.pml shows that it is safe.
 */

#include "quorum.pml"

#define BARE (N - QUORUM + 1)
#define HEIGHTS 3

mtype = { own, bare, disowned };
mtype folder[N];
bit asked[BARE];
/* The newest certificate, and for each bare member the same at its start, at its ping, and as it has applied it. */
byte top = 1, began[BARE], pinged[BARE], applied[BARE];
byte voters, i;

#ifdef WEAK_ASK_ON_CATCH_UP
#define MAY_ASK(m) (applied[m] > 0)
#else
#define MAY_ASK(m) (pinged[m] > 0 && applied[m] > pinged[m])
#endif

active proctype cluster() {
	byte m;
	atomic { EACH(m, 0, N - 1) folder[m] = own END(m); m = 0 }
	do
	:: atomic {
		PICK(m, 0, BARE - 1);
		EACH(i, 0, N - 1) voters = voters + (folder[i] == own) END(i);
		if
		:: folder[m] == own && began[m] == 0 ->
			printf("> member %d starts on an empty folder\n", m);
			folder[m] = bare; began[m] = top
		:: folder[m] == bare && voters >= QUORUM - 1 ->
			printf("> member %d is answered with locks of height %d\n", m, top);
			pinged[m] = top
		:: folder[m] == bare -> applied[m] = top
		:: folder[m] == bare && MAY_ASK(m) ->
			printf("> member %d asks to rejoin, at height %d\n", m, applied[m]);
			asked[m] = true;
			assert(top > began[m])
#ifdef REACH_ASKED
			; assert(false)
#endif
		:: folder[m] == bare ->
			printf("> member %d gets its own folder back\n", m);
			folder[m] = own
		:: voters >= QUORUM && top < HEIGHTS ->
			top++;
			printf("> block %d is certified, with the requests that wait\n", top);
			EACH(i, 0, BARE - 1) folder[i] = (asked[i] -> disowned : folder[i]) END(i)
		:: skip
		fi;
		m = 0; voters = 0; i = 0
	}
	od
}
