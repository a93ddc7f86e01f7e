/*
 * Which epochs exist, and who follows them. Each roster's own log is a run of ordering.pml, so here it only counts.
 *
 * The operators draft orders from any roster, whatever has happened since. They may be wrong that nothing is lost, and may
 * abandon an order, or carry out rivals. No roster is ever stopped by one. A liar offers one follower every change with every certificate.
 */

#include "quorum.pml"

#ifndef ROSTERS
#define ROSTERS 4
#endif

/* The most versions that one roster certifies. The clock rises by more between two drafts than all of them could. */
#define VERSIONS 2
#define GAP (ROSTERS * VERSIONS + 1)

/* Follows is the set of rosters that a roster may come after. Kept and lossless are an order's terms. */
byte made = 1, epoch[ROSTERS], follows[ROSTERS], start[ROSTERS], top[ROSTERS], kept[ROSTERS];
bool ordered[ROSTERS], lossless[ROSTERS], ended[ROSTERS];

/* The follower's roster, and the newest version that it has seen. */
byte at, seen;

#define BEGUN(r) (top[r] > start[r])
#define NUMBERS(r, v) ((v) <= top[r] && ((v) > start[r] || ordered[r] && (v) == start[r]))

#ifdef WEAK_NUMBER_ON
#define START(r) (kept[r] + 1)
#else
#define START(r) ((r) * GAP)
#endif

/* Whether a certificate of roster c shows that order r was carried out. */
#if defined(WEAK_ORDER_ALONE)
#define SHOWS(c, r) true
#elif defined(WEAK_UNNAMED_VOTES)
#define SHOWS(c, r) (BEGUN(c) && epoch[c] == epoch[r])
#else
#define SHOWS(c, r) (BEGUN(c) && (c) == (r))
#endif

#ifdef WEAK_ANY_PREDECESSOR
#define LEADS_TO(r) (HAS(follows[r], at) || ordered[r] && epoch[r] > epoch[at])
#else
#define LEADS_TO(r) HAS(follows[r], at)
#endif

#ifdef WEAK_NEVER_VOID
#define VOID(r) false
#else
#define VOID(r) (lossless[r] && kept[r] < seen && seen < start[r])
#endif

/* No two rosters that have taken effect give one number to a version. */
inline check_numbers(r, q, v) {
	EACH(q, 0, made - 1)
		EACH(v, start[r], top[r])
			assert(q == r || !NUMBERS(r, v) || !BEGUN(q) || !NUMBERS(q, v))
		END(v)
	END(q)
}

active proctype world() {
	byte r, q, v;
	epoch[0] = 1;
end:	do
	:: atomic {
		PICK(r, 0, made - 1);
		if
		:: !ended[r] && top[r] < start[r] + VERSIONS ->
			top[r]++;
			printf("> roster %d certifies version %d\n", r, top[r]);
			check_numbers(r, q, v)
		:: !ended[r] && BEGUN(r) && made < ROSTERS ->
			printf("> roster %d hands over to roster %d\n", r, made);
			ended[r] = true;
			epoch[made] = epoch[r] + 1; follows[made] = 1 << r; start[made] = top[r]; top[made] = top[r];
			made++
		:: made < ROSTERS ->
			PICK(v, start[r], top[r]);
			ordered[made] = true; epoch[made] = epoch[r] + 1; follows[made] = 1 << r; kept[made] = v;
			start[made] = START(made); top[made] = start[made];
			if
			:: lossless[made] = true
			:: /* It accepts a loss, and may supersede one more roster. */
				PICK(q, 0, made - 1);
				follows[made] = follows[made] | (1 << q);
				epoch[made] = (epoch[q] > epoch[r] -> epoch[q] : epoch[r]) + 1
			fi;
			printf("> roster %d is ordered after the set %d, and keeps version %d\n", made, follows[made], v);
			made++
		:: r == at && BEGUN(r) ->
			printf("> the follower reads version %d\n", top[r]);
			assert(top[r] >= seen);
			seen = top[r]
		:: LEADS_TO(r) ->
			PICK(q, 0, made - 1);
			if
			:: !ordered[r] || SHOWS(q, r) && !VOID(r) ->
				printf("> the follower goes to roster %d, on a certificate of roster %d\n", r, q);
				assert(!ordered[r] || BEGUN(r));
				assert(!lossless[r] || seen <= kept[r]);
#ifdef REACH_CROSSING
				assert(epoch[r] == epoch[at] + 1);
#endif
				at = r
			:: else
			fi
		:: skip
		fi;
		r = 0; q = 0; v = 0
	}
	od
}
