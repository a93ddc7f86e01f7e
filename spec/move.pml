/*
 * Moves. Any members' folders are copied to standby machines, and any of them may later start on the folder that was left
 * behind, which its watermark passes. A copy votes only once a quorum has saved its rejoin, unless WEAK_MOVE.
 *
 * A log is only its length here. The liars vote for everything, and answer every probe with nothing.
 */

#include "quorum.pml"

#ifndef BLOCKS
#define BLOCKS 2
#endif

mtype = { first, waiting, standby, probing, back };
mtype place[HONEST] = first;
/* The last block that each member has, the last in the folder that it left, and the one that holds its rejoin. */
byte has[HONEST], left[HONEST], rejoined[HONEST];
byte saved, set, count, newest, i;

#define REPLACED(m, block) (place[m] == back && rejoined[m] > 0 && (block) >= rejoined[m])

/* Picks some members that have their memory, counts them, and finds their newest block. */
inline pick_members() {
	PICK(set, 0, (1 << HONEST) - 1);
	skip;
	d_step {
		EACH(i, 0, HONEST - 1)
			set = (place[i] == waiting -> set & ~(1 << i) : set);
			count = count + HAS(set, i);
			newest = (HAS(set, i) && has[i] > newest -> has[i] : newest)
		END(i)
	}
}

/* The members catch up with each other, and save a block, which may readmit m. One that finds itself replaced casts no vote. */
inline save(m) {
	EACH(i, 0, HONEST - 1) count = count - (HAS(set, i) && (place[i] == probing || REPLACED(i, newest))) END(i);
	if
	:: count >= NEEDED ->
		printf("> the members in the set %d save a block after block %d\n", set, newest);
		assert(newest == saved);
		saved++;
		if
		:: place[m] == waiting -> place[m] = standby; rejoined[m] = saved; has[m] = saved
		:: else
		fi;
		EACH(i, 0, HONEST - 1) has[i] = (HAS(set, i) -> saved : has[i]) END(i)
	:: else
	fi
}

active proctype cluster() {
	byte m;
	do
	:: atomic {
		PICK(m, 0, HONEST - 1);
		if
		:: place[m] == first ->
			printf("> member %d moves\n", m);
			left[m] = has[m];
#ifdef WEAK_MOVE
			place[m] = standby
#else
			place[m] = waiting
#endif
		:: place[m] == standby ->
			printf("> member %d goes back\n", m);
			place[m] = probing; has[m] = left[m]; left[m] = 0
		:: place[m] == probing ->
			pick_members();
			if
			:: !HAS(set, m) && count == NEEDED - 1 ->
				printf("> member %d probes, and the set %d answers\n", m, set);
				place[m] = back;
				has[m] = (newest > has[m] -> newest : has[m])
			:: else
			fi
		:: saved < BLOCKS -> pick_members(); save(m)
		:: skip
		fi;
		m = 0; set = 0; count = 0; newest = 0; i = 0
	}
	od
}
