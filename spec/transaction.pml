/*
 * Spin model of a transaction across slots, which docs/design/transactions.md describes.
 *
 * Scope: one attempt writes to two participant slots and a decider slot. Its router may give up, pause or die at any moment, and any
 * part may time out at any moment. Any message may be delayed for ever, and one without commands may arrive twice. Each slot may
 * lose its leader or move, and one clock may jump ahead. One client reads a participant, and one reads two slots together.
 *
 * Abstractions: a step commits at once, and one with commands runs at most once, as retry.pml shows. A failover and a handoff keep
 * the stored records and lose the leader's memory, and a cancelled migration changes nothing, as migration.pml shows.
 * A group of transactions is one attempt. Keys do not expire, so there is no Reserve step, which stores nothing and only delays others.
 *
 * Properties:
 * - is_atomic: a part applies only after a commit, and is discarded only if there never is one.
 * - read_is_current: a read that starts after the commit sees it.
 * - read_is_whole: a read of two slots sees both parts or neither.
 * - cut_is_whole: a restore to any timestamp holds all parts or none.
 *
 * Variants that remove or weaken a guard:
 *   NO_DECISION_RECORD      the decider commits its part without the decision
 *   NO_ABORT_RECORD         a query answers "abort" without storing it
 *   NO_ABORT_HORIZON        the deletion of an abort leaves no trace
 *   HORIZON_BY_LATEST_PART  a decision compares the horizon with its latest part, and not with its earliest
 *   TIMEOUT_DISCARDS        an overdue part is discarded without a query
 *   ABORT_WHEN_UNKNOWN      the router aborts the parts when it lacks the reply of the decision
 *   FORGET_TOO_EARLY        the decision is deleted once one part has applied
 *   QUERY_PREVIOUS_OWNER    a query goes to the shard that had the decider slot at the prepare
 *   NO_READ_WAIT            a read ignores prepared parts
 *   NO_LOCK_RELOAD          a new leader or owner does not load the locks
 *   NO_READ_VALIDATION      a read of two slots has no second round
 *   READ_OUTLIVES_LEADER    a new leader validates a read that it does not know
 *   NO_CLOCK_TO_DECISION    the decision may get a lower timestamp than a prepare
 *   NO_CLOCK_TO_COMMIT      a part may apply at a lower timestamp than the decision
 *   NO_CLOCK_TO_FORGET      the decision may be deleted at a lower timestamp than a part applies
 */

#define DECIDER 2
#define SKEW 6
#define MAX_TIMESTAMP 16
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define MIN(a, b) ((a) < (b) -> (a) : (b))

mtype = { prepared, applied, discarded, commit, abort };

/* The stored state. The timestamp of an event is 0 until it happens. */
mtype part[2], decision;
byte clock[3], abort_horizon, aborted_prepare;
byte prepared_at[2], ended_at[2], committed_at, forgotten_at;

/* The memory of the leaders. */
bit is_locked[2], has_read[3], has_changed_leader[3], has_clock_jumped;

/* The router, and the outcome that is on its way to each part. */
bit has_sent_decide, has_decide_run, has_given_up;
bit is_commit_sent[2], is_abort_sent[2];

/* The read of slot 0 and the decider. A value is 1 before the transaction, and 2 after it. */
byte read_value[3];
bit is_validated[3];

#define HAS_APPLIED(s) ((s) == DECIDER -> committed_at != 0 : part[(s) % 2] == applied)
#ifdef NO_READ_WAIT
#define IS_READABLE(s) true
#else
#define IS_READABLE(s) ((s) == DECIDER || !is_locked[(s) % 2])
#endif
#define IS_BEFORE(timestamp, cut) ((timestamp) != 0 && (timestamp) <= (cut))

inline commit_entry(s, after, timestamp) {
	clock[s] = MAX(clock[s], after) + 1;
	timestamp = clock[s];
	has_read[s] = 0
}

inline check_cuts() {
	for (cut : 1 .. MAX_TIMESTAMP) {
		for (other : 0 .. 1) {
			/* cut_is_whole: a part that is pending at the cut follows the decision that is stored at the cut. */
			assert(IS_BEFORE(committed_at, cut) == (IS_BEFORE(ended_at[other], cut) -> part[other] == applied :
				IS_BEFORE(prepared_at[other], cut) && IS_BEFORE(committed_at, cut) && !IS_BEFORE(forgotten_at, cut)))
		}
	}
	cut = 0; other = 0
}

inline end_part(p, result, after) {
	commit_entry(p, after, ended_at[p]);
	part[p] = result; is_locked[p] = 0
}

proctype participant(byte p) {
end:	do
	:: d_step { part[p] == 0 -> commit_entry(p, 0, prepared_at[p]); part[p] = prepared; is_locked[p] = 1 }
	:: d_step { part[p] == prepared && is_commit_sent[p] ->
#ifdef NO_CLOCK_TO_COMMIT
		end_part(p, applied, 0)
#else
		end_part(p, applied, committed_at)
#endif
	}
	:: d_step { part[p] == prepared && is_abort_sent[p] -> end_part(p, discarded, 0) }
	/* The query of an overdue part, which may arrive after the end of that part. */
	:: d_step { part[p] != 0 && !is_abort_sent[p] ->
		if
#ifdef TIMEOUT_DISCARDS
		:: true -> is_abort_sent[p] = 1
#endif
#ifdef QUERY_PREVIOUS_OWNER
		:: has_changed_leader[DECIDER] -> is_abort_sent[p] = 1
#endif
		:: decision == commit -> is_commit_sent[p] = 1
		:: decision == abort -> is_abort_sent[p] = 1
		:: decision == 0 -> is_abort_sent[p] = 1;
#ifndef NO_ABORT_RECORD
			decision = abort; aborted_prepare = prepared_at[p]
#endif
		fi
	}
	/* read_is_current */
	:: d_step { IS_READABLE(p) -> assert(committed_at == 0 || part[p] == applied) }
	od
}

proctype decider() {
	byte earliest, after;
end:	do
	:: d_step { has_sent_decide && !has_decide_run -> has_decide_run = 1;
		earliest = MIN(prepared_at[0], prepared_at[1]); after = MAX(prepared_at[0], prepared_at[1]);
#ifdef HORIZON_BY_LATEST_PART
		earliest = after;
#endif
#ifdef NO_CLOCK_TO_DECISION
		after = 0;
#endif
		if
		:: decision == 0 && earliest > abort_horizon -> commit_entry(DECIDER, after, committed_at);
#ifndef NO_DECISION_RECORD
			decision = commit
#endif
		:: else
		fi;
		earliest = 0; after = 0
	}
#ifdef FORGET_TOO_EARLY
	:: d_step { decision == commit && (ended_at[0] != 0 || ended_at[1] != 0) ->
#else
	:: d_step { decision == commit && ended_at[0] != 0 && ended_at[1] != 0 ->
#endif
#ifndef NO_CLOCK_TO_FORGET
		after = MAX(ended_at[0], ended_at[1]);
#endif
		commit_entry(DECIDER, after, forgotten_at); decision = 0; after = 0
	}
	:: d_step { decision == abort -> decision = 0;
#ifndef NO_ABORT_HORIZON
		abort_horizon = MAX(abort_horizon, aborted_prepare);
#endif
		aborted_prepare = 0
	}
	od
}

/* The router knows of a step at any time after it has run. A dead router takes no further step. */
proctype router() {
end:	do
	:: d_step { !has_sent_decide && !has_given_up && part[0] != 0 && part[1] != 0 -> has_sent_decide = 1 }
#ifdef ABORT_WHEN_UNKNOWN
	:: d_step { !has_given_up ->
#else
	:: d_step { !has_given_up && (!has_sent_decide || has_decide_run && committed_at == 0) ->
#endif
		has_given_up = 1; is_abort_sent[0] = 1; is_abort_sent[1] = 1
	}
	:: d_step { committed_at != 0 -> is_commit_sent[0] = 1; is_commit_sent[1] = 1 }
	od
}

/* One slot of the read of two, and the failovers and handoffs of that slot. */
proctype leader(byte s) {
end:	do
	:: d_step { s != 1 && read_value[s] == 0 && IS_READABLE(s) -> read_value[s] = 1 + HAS_APPLIED(s); has_read[s] = 1 }
#ifdef NO_READ_VALIDATION
	:: d_step { read_value[0] != 0 && read_value[DECIDER] != 0 ->
#else
	:: d_step { read_value[0] != 0 && read_value[DECIDER] != 0 && has_read[s] ->
#endif
		is_validated[s] = 1;
		/* read_is_whole */
		assert(!is_validated[0] || !is_validated[DECIDER] || read_value[0] == read_value[DECIDER])
	}
	:: d_step { !has_clock_jumped -> has_clock_jumped = 1; clock[s] = clock[s] + SKEW }
	:: d_step { !has_changed_leader[s] -> has_changed_leader[s] = 1;
#ifdef READ_OUTLIVES_LEADER
		has_read[s] = 1;
#else
		has_read[s] = 0;
#endif
#ifdef NO_LOCK_RELOAD
		is_locked[s % 2] = 0
#endif
	}
	od
}

proctype checker() {
	byte cut, other;
end:	do
	/* is_atomic */
	:: d_step { assert((committed_at == 0 -> part[0] != applied && part[1] != applied : part[0] != discarded && part[1] != discarded)) }
	:: d_step { ended_at[0] != 0 && ended_at[1] != 0 -> check_cuts() }
	od
}

init {
	atomic {
		run participant(0); run participant(1); run decider(); run router(); run checker();
		run leader(0); run leader(1); run leader(DECIDER)
	}
}
