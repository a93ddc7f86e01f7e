/*
 * The fate of two lossless recovery orders that share survivors. order.pml shows that an order keeps all that is saved while its
 * survivors stay sealed. This shows that they do: no seal is lifted of an order that is in force, and at most one order is.
 *
 * Order 0 rests on survivors 0 to S-1, which gave their evidence as they ran. Order 1 is drafted later, from the survivors from
 * SHIFT on. With HAND those are sealed by hand, and each may be unsealed once the operators have stopped applying the order.
 *
 * A signed word may be shown to anyone at any later time, or never. That covers any number of desks and of copies of their folder,
 * and every cut. All state is on disk, so a restart changes nothing. The LYING survivors after the first sign everything, and the
 * newcomers are a quorum with any one survivor, so an epoch begins as soon as its proof exists.
 */

#include "quorum.pml"

#ifndef S
#define S 4
#endif
#ifndef SHIFT
#define SHIFT 0
#endif
#define LYING (S - (N - QUORUM) - 1)
#define LIES (((1 << LYING) - 1) << 1)
#define PANEL(o) (((1 << S) - 1) << ((o) * SHIFT))
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4) + HAS(set, 5) + HAS(set, 6))

#ifdef HAND
#define BY_HAND(o) ((o) == 1)
#else
#define BY_HAND(o) false
#endif

#define EVEN ((S + LYING + 2) / 2)
#define RUNNING_CONSENTS (2 * LYING + 1 < EVEN -> 2 * LYING + 1 : EVEN)
#define RENUNCIATIONS (S + LYING + 1 - RUNNING_CONSENTS)
#ifdef WEAK_ONE_CONSENT
#define CONSENTS(o) 1
#else
#define CONSENTS(o) (BY_HAND(o) -> LYING + 1 : RUNNING_CONSENTS)
#endif

/* By order, sets of honest survivors. */
byte promised[2], consented[2], renounced[2], lifted[2];

#define ALL_PROMISED(o) (((promised[o] | LIES) & PANEL(o)) == PANEL(o))
#define WITH_LIARS(set, o) COUNT((set[o] | LIES) & PANEL(o))
#ifdef WEAK_SIGNED_IS_ENOUGH
#define IN_FORCE(o) ((o) == 0)
#else
#define IN_FORCE(o) (ALL_PROMISED(o) && WITH_LIARS(consented, o) >= CONSENTS(o))
#endif

#ifdef WEAK_SILENT_SURVIVOR
#define WITHDRAWN(o) (WITH_LIARS(renounced, o) >= RENUNCIATIONS - 1)
#else
#define WITHDRAWN(o) (BY_HAND(o) -> consented[o] == 0 && HAS(renounced[o], v) : WITH_LIARS(renounced, o) >= RENUNCIATIONS)
#endif

#define SEALED(o) HAS(promised[o] & ~lifted[o], v)

/* The later order's promises must stand for the withdrawal of the earlier one. */
#ifdef WEAK_SEAL_PASSES
#define OUSTS true
#else
#define OUSTS (!HAS(consented[0], v) && COUNT(PANEL(0) & PANEL(1)) >= RENUNCIATIONS)
#endif

#ifdef WEAK_UNRECORDED_ANSWER
#define FREE(o) true
#else
#define FREE(o) (BY_HAND(o) -> renounced[o] == 0 : !HAS(renounced[o], v))
#endif

active proctype cluster() {
	byte v, o;
	do
	:: atomic {
		PICK(v, 0, S + SHIFT - 1);
		PICK(o, 0, 1);
		if
		:: HAS(PANEL(o) & ~LIES, v) ->
			if
			:: !HAS(promised[o] | renounced[o], v) && (!SEALED(1 - o) || o == 1 && OUSTS) ->
				printf("> survivor %d is sealed for order %d\n", v, o);
				promised[o] = promised[o] | (1 << v)
			:: SEALED(o) && ALL_PROMISED(o) && FREE(o) && !HAS(consented[o], v) && (o == 1 || !SEALED(1)) ->
				printf("> survivor %d consents to order %d\n", v, o);
				consented[o] = consented[o] | (1 << v)
			:: !HAS(consented[o] | renounced[o], v) ->
				printf("> survivor %d renounces order %d\n", v, o);
				renounced[o] = renounced[o] | (1 << v)
			:: SEALED(o) && WITHDRAWN(o) ->
				printf("> survivor %d lifts its seal for order %d\n", v, o);
#ifdef WEAK_ONE_TOKEN
				lifted[1 - o] = lifted[1 - o] | (promised[1 - o] & (1 << v));
#endif
				lifted[o] = lifted[o] | (1 << v)
			:: true
			fi
		:: else
		fi;
		v = 0; o = 0;
#if defined(REACH_SECOND)
		assert(!IN_FORCE(1) || lifted[0] == 0)
#else
		assert(!(IN_FORCE(0) && (lifted[0] != 0 || IN_FORCE(1))) && !(IN_FORCE(1) && lifted[1] != 0))
#endif
	}
	od
}
