/*
 * A recovery order, from its draft to its first block. recovery.pml shows that the highest lock of enough survivors that
 * have stopped holds all that is saved. Here they run on after they have shown it, and the lost controllers may come back.
 *
 * The old cluster has one more block to certify, which stands for any. Survivors are the first SURVIVORS honest controllers,
 * and the liars. The new roster keeps them, and fills up with newcomers. Liars vote for everything, and promise anything.
 *
 * With WITHDRAW the operators lift some seals and yet apply the order, or it is one that accepts a loss. Then only the
 * questions to the old controllers stand in its way, and they guard only what was certified before the new members started.
 */

#include "quorum.pml"

/* One of four survivors may lie, for n = 7. */
#define SURVIVORS (N - QUORUM + 1)
#define LYING (F - 1)
#define SOUND (N - LYING)
#define ALL_SURVIVORS ((1 << SURVIVORS) - 1)
#define ENOUGH (QUORUM - LYING)

/* Sets of controllers. A newcomer has the number of the lost controller that it replaces. */
byte voted, shown, shownVoted, sealed, promised, entered, started;
byte oldVotes, newVotes;
/* Whether the old block was certified before the last of the new quorum started. */
bool early;

#define CERTIFIED (oldVotes >= ENOUGH)
#define KEPT (shownVoted != 0)
#define DRAFTED (shown == ALL_SURVIVORS)

#ifdef WEAK_SEAL_AFTER_VOTE
#define MAY_SEAL(v) true
#else
#define MAY_SEAL(v) (HAS(voted, v) == HAS(shownVoted, v))
#endif

#ifdef WEAK_OWN_PROMISE
#define PROMISED(v) HAS(promised, v)
#else
#define PROMISED(v) (promised == ALL_SURVIVORS)
#endif

#if defined(WITHDRAW) && !defined(WEAK_NO_CANVASS)
#define VOIDED (CERTIFIED && !KEPT)
#else
/* Without WITHDRAW, the old controllers may be out of reach. */
#define VOIDED false
#endif

active proctype cluster() {
	byte v;
	do
	:: atomic {
		PICK(v, 0, SOUND - 1);
		if
		:: !HAS(voted, v) && !HAS(sealed, v) && !(v < SURVIVORS && HAS(entered, v)) ->
			printf("> old controller %d votes\n", v);
			voted = voted | (1 << v); oldVotes++
		:: v < SURVIVORS && !HAS(shown, v) ->
			printf("> survivor %d shows its evidence\n", v);
			shown = shown | (1 << v); shownVoted = shownVoted | (voted & (1 << v))
		:: v < SURVIVORS && DRAFTED && !HAS(promised, v) && MAY_SEAL(v) ->
			printf("> survivor %d is sealed, and promises\n", v);
			sealed = sealed | (1 << v); promised = promised | (1 << v)
#ifdef WITHDRAW
		:: HAS(sealed, v) && !HAS(entered, v) ->
			printf("> the seal of survivor %d is lifted\n", v);
			sealed = sealed & ~(1 << v)
#endif
		:: v < SURVIVORS && HAS(sealed, v) && PROMISED(v) && !HAS(entered, v) ->
			printf("> survivor %d enters the order\n", v);
			entered = entered | (1 << v)
		/* A newcomer gets the view from a member that has entered. */
		:: v >= SURVIVORS && entered != 0 && !HAS(entered, v) ->
			printf("> newcomer %d fetches the view\n", v);
			entered = entered | (1 << v)
		:: HAS(entered, v) && !HAS(started, v) && newVotes < ENOUGH && !VOIDED ->
			printf("> new member %d has asked the old ones, and votes\n", v);
			started = started | (1 << v); newVotes++; early = CERTIFIED
		:: true
		fi;
		v = 0;
#if defined(REACH_BEGUN)
		assert(newVotes < ENOUGH)
#elif defined(WITHDRAW) && !defined(LATER_TOO)
		assert(newVotes < ENOUGH || KEPT || !early)
#else
		assert(newVotes < ENOUGH || KEPT || !CERTIFIED)
#endif
	}
	od
}
