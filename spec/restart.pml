/*
 * Restart. Member 0 starts once from an older copy of its disk, unannounced, and probes its peers.
 * A crash is the case in which no vote or handover was sent after the copy was made.
 *
 * With WATERMARK only its process starts, and the watermark shows whether the disk is old. Otherwise
 * its machine does too, and it waits for more answers. The liars answer and hide what they hold, so
 * they also stand for peers whose own disks are old or empty.
 *
 * WITNESSES is how many honest peers hold one of the forgotten votes; the model picks which. Besides, a
 * lock shows each vote in it. If the probe shows one, the member never votes again here: rejoin.pml takes over from there.
 *
 * Each peer answers in a step of its own, and the others go on between the answers and after them. So an answer may be of any
 * age when the member first votes, as those are that come while its folder opens. With WEAK_NONCE one may be older than the start.
 *
 * With SAVED, only the blocks that were certified before the start are promised to stay on the chain.
 */

#define FIRST_ALIKE 1

#ifndef WITNESSES
#define WITNESSES 0
#endif

mtype = { running, copied, probing, restarted, lost };
mtype life = running;

#define MAY_ENTER(v) ((v) != 0 || life != lost && life != probing)
#define MAY_VOTE(v, b) MAY_ENTER(v)

/* Whether the member has sent a vote or handover that the copy does not know. */
bit counter_rose;
#define ON_SEND(v) counter_rose = counter_rose || (v) == 0 && life == copied

/* The blocks that it has prepared since the copy, and those that were certified when it started. */
byte forgotten, saved;
#define ON_PREPARE(v, b) forgotten = forgotten | (((v) == 0 && life == copied) << (b))
#ifdef SAVED
#define PROMISED(b) (life != restarted && life != probing || HAS(saved, b))
#endif

/* In the term of the lock that it has adopted, it prepares no rival of that. */
byte adopted;
#ifndef WEAK_ADOPTED
#define MAY_PREPARE(v, b) ((v) != 0 || term[b] != term[adopted] || DESCENDS(b, adopted))
#endif

#include "rules.pml"

#if defined(WATERMARK) || defined(WEAK_PROBE) || N - QUORUM + F + 1 < QUORUM - 1
#define HONEST_ANSWERS (QUORUM - 1 - LIARS)
#else
#define HONEST_ANSWERS (N - QUORUM + F + 1 - LIARS)
#endif

/* The watermark is moved before a vote is sent, unless WEAK_WATERMARK. Nor does it hold one that is sent before it is on disk. */
#if defined(WATERMARK) && !defined(WEAK_WATERMARK) && !defined(WEAK_SYNC)
#define SHOWN_OLD counter_rose
#else
#define SHOWN_OLD (counter_rose && (holders & answerers) != 0)
#endif

/* With CRASH, the disk is the member's own. It knows every vote that was sent, unless WEAK_SYNC. */
#if defined(CRASH) && !defined(WEAK_SYNC)
#define MAY_RESTART !counter_rose
#else
#define MAY_RESTART true
#endif

/* The copy of the disk. */
byte disk_now, disk_last, disk_lock;

/* Picks a set of honest peers, or gives 1 if the pick is not of that size. */
inline pick_peers(set, size) {
	PICK(set, 0, (1 << (HONEST - 1)) - 1);
	members = set;
	count_members();
	set = (count == size -> set << 1 : 1)
}

/* The machine starts. Its member is silent until its probe is over. */
inline start() {
	voter[0].now = disk_now;
	voter[0].last = disk_last;
	voter[0].lock = disk_lock;
	printf("> voter 0 starts from the copy\n");
#ifdef SAVED
	saved = certified;
#endif
	life = (SHOWN_OLD -> lost : probing);
	EACH(i, 1, HONEST - 1) voter[i].awaited = life != lost && HAS(answerers, i) END(i);
	forgotten = (life == lost -> 0 : forgotten);
	disk_now = 0; disk_last = 0; disk_lock = 0; counter_rose = 0
}

/* A peer answers with what it holds now. The member adopts the highest term and lock among the answers. */
inline answer(peer) {
	printf("> voter %d answers the probe\n", peer);
	voter[peer].awaited = 0;
	count = 0;
	EACH(i, 1, HONEST - 1) count = count + voter[i].awaited END(i);
	life = (HAS(forgotten, voter[peer].lock) -> lost : (count == 0 -> restarted : probing));
	voter[0].lock = (MARK(voter[peer].lock) > MARK(voter[0].lock) -> voter[peer].lock : voter[0].lock);
	voter[0].last = (voter[peer].now > voter[0].now -> 0 : voter[0].last);
	voter[0].now = (voter[peer].now > voter[0].now -> voter[peer].now : voter[0].now);
	if
	:: life != probing -> adopted = voter[0].lock; forgotten = 0; EACH(i, 1, HONEST - 1) voter[i].awaited = 0 END(i)
	:: else
	fi
}

active proctype cluster() {
	byte v, b, holders, answerers;
	atomic { grow_tree(b) };
	do
	:: atomic { step(v, b); settle(v, b) }
	:: d_step {
		life == running ->
		printf("> the disk of voter 0 is copied\n");
		life = copied; disk_now = voter[0].now; disk_last = voter[0].last; disk_lock = voter[0].lock
	}
	:: atomic {
		life == copied && MAY_RESTART ->
		pick_peers(holders, WITNESSES);
		pick_peers(answerers, HONEST_ANSWERS);
		if
		:: holders != 1 && answerers != 1 -> d_step { start() }
		:: else
		fi;
		holders = 0; answerers = 0
	}
	:: atomic {
		life == probing ->
		PICK(v, 1, HONEST - 1);
		if
		:: voter[v].awaited -> d_step { answer(v) }
#ifdef WEAK_NONCE
		:: printf("> voter %d's answer is to an earlier start\n", v); voter[v].awaited = 0
#endif
		:: else
		fi;
		settle(v, b)
	}
	od
}
