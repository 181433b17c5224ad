/*
 * Spin model of the retry protocol of shard streams, which docs/design/shard-streams.md describes.
 *
 * Scope: one connection sends two writes on one slot through a router, the second after the answer to the first. The slot may move
 * to a second shard and back. A shard may replace its leader and evict the router's rows. The router may give up at any moment,
 * and may die, after which its successor gets the second write. Any message may be delayed for ever, and any reply may be lost.
 *
 * Abstractions: a leader has at most one uncommitted write, which a failover keeps or drops. A fence and a handoff commit in one
 * step. A request has one command. migration.pml covers the handoff itself.
 *
 * Properties:
 * - at_most_once: no write applies twice.
 * - answer_is_true: a write that got its result has applied, and one that was answered "not executed" never applies.
 * - order_is_kept: the first write does not apply after the second, unless the router has died between them.
 *
 * Variants that remove or weaken a guard:
 *   NO_STORED_RESULT        a write does not commit its result with its effects
 *   RESEND_WITHOUT_FENCE    the router sends a write again when its reply is lost
 *   NO_FENCE_RECORD         a fence reports the stored result, but does not stop a late attempt
 *   NO_FENCE_AT_DEADLINE    the router answers "not executed" at its deadline
 *   NO_ORDERING_BARRIER     the second write does not wait for the fence of an abandoned first one
 *   FENCE_AT_NEW_OWNER      the fence goes to the slot's owner instead of the shard that received the attempt
 *   FENCE_SKIPS_UNCOMMITTED a fence does not wait for the leader's uncommitted write
 *   REFUSED_FENCE_RESOLVES  the router takes a refused fence for an attempt without effect
 *   NO_HORIZON_FOR_FENCE    a fence takes an evicted row for none
 *   NO_HORIZON_FOR_ATTEMPT  an attempt runs although its fence may have been evicted
 *   NO_LOWEST_CHECK         an attempt runs although its fence was dropped as resolved
 *   REUSE_ROUTER_ID         a restarted router keeps its ID
 */

#define MAX_ATTEMPTS 3
#define MAX_MOVES 2
#define NONE 255

/* A table belongs to one shard and one router ID. */
#define TABLE(shard, router) (2 * (shard) + (router))
#define ROW(table, sequence) row[MAX_ATTEMPTS * (table) + (sequence)]

mtype = { stored, fenced, result, rejected, evicted, refused, unknown, not_executed };

/* The shards. A log index counts only the entries that change rows. */
bit owner, has_evicted;
byte move_count, log_index[2], horizon[2], uncommitted_attempt[2] = NONE;
mtype row[4 * MAX_ATTEMPTS];
byte lowest_unresolved[4], changed_index[4];

/* The attempts, with their messages in transit. */
typedef Attempt {
	bit write, shard, router, is_in_transit, is_unresolved, is_fence_in_transit;
	byte sequence, lowest, since_index;
	mtype reply, fence_reply
};
Attempt attempt[MAX_ATTEMPTS];

/* The router. */
byte attempt_count, current_write, next_sequence[2], open_attempt[2] = NONE;
bit router_id, has_died;

/* The history. */
bit is_applied[2];
mtype answer[2];

hidden byte table, item, target;

inline record_change(shard_id) {
	log_index[shard_id]++;
	changed_index[table] = log_index[shard_id]
}

inline answer_write(kind) {
	assert(kind != result || is_applied[current_write]);        /* answer_is_true */
	assert(kind != not_executed || !is_applied[current_write]); /* answer_is_true */
	answer[current_write] = kind;
	current_write++
}

/* The router's map may be stale, so it sends to either shard. */
inline send_attempt(shard_id) {
	item = attempt_count;
	attempt[item].write = current_write;
	attempt[item].shard = shard_id;
	attempt[item].router = router_id;
	attempt[item].sequence = next_sequence[shard_id];
	attempt[item].lowest = next_sequence[shard_id];
	if
	:: open_attempt[0] != NONE && attempt[open_attempt[0]].shard == shard_id -> attempt[item].lowest = attempt[open_attempt[0]].sequence
	:: else
	fi;
	attempt[item].since_index = log_index[shard_id];
	attempt[item].is_in_transit = 1;
	attempt[item].is_unresolved = 1;
	open_attempt[current_write] = item;
	next_sequence[shard_id]++;
	attempt_count++
}

inline forget_attempt(id) {
	attempt[id].is_unresolved = 0;
	attempt[id].reply = 0;
	attempt[id].fence_reply = 0
}

#ifdef NO_ORDERING_BARRIER
#define MAY_SEND (current_write < 2 && attempt_count < MAX_ATTEMPTS && open_attempt[current_write] == NONE)
#else
#define MAY_SEND (current_write < 2 && attempt_count < MAX_ATTEMPTS && open_attempt[current_write] == NONE && open_attempt[0] == NONE)
#endif

active proctype run_router() {
end:
	do
	:: d_step { MAY_SEND -> send_attempt(0) }
	:: d_step { MAY_SEND -> send_attempt(1) }
	/* The deadline. */
	:: d_step { current_write < 2 && open_attempt[current_write] == NONE -> answer_write(not_executed) }
	:: d_step { current_write < 2 && open_attempt[current_write] != NONE ->
#ifdef NO_FENCE_AT_DEADLINE
		answer_write(not_executed)
#else
		answer_write(unknown)
#endif
	}
	:: d_step { !has_died && current_write < 2 && attempt_count > 0 && attempt[attempt_count - 1].write == 0 ->
		has_died = 1;
#ifndef REUSE_ROUTER_ID
		router_id = 1;
#endif
		for (item : 0 .. MAX_ATTEMPTS - 1) { forget_attempt(item) }
		current_write = 1; open_attempt[0] = NONE; next_sequence[0] = 0; next_sequence[1] = 0
	}
	od
}

inline evict_rows(shard_id) {
	has_evicted = 1;
	table = TABLE(shard_id, 0);
	for (item : 0 .. MAX_ATTEMPTS - 1) { ROW(table, item) = 0 }
	horizon[shard_id] = changed_index[table];
	lowest_unresolved[table] = 0
}

active proctype run_shards() {
end:
	do
	/* The handoff follows the source's earlier writes in its log. */
	:: d_step { move_count < MAX_MOVES && uncommitted_attempt[owner] == NONE -> owner = 1 - owner; move_count++ }
	:: d_step { !has_evicted && changed_index[TABLE(0, 0)] > 0 -> evict_rows(0) }
	:: d_step { !has_evicted && changed_index[TABLE(1, 0)] > 0 -> evict_rows(1) }
	od
}

#define A attempt[id]

inline send_reply(field, kind) { field = (A.is_unresolved -> kind : 0) }

inline resolve_attempt(kind) {
	if
	:: A.write == current_write && kind == result -> answer_write(result)
	:: A.write == current_write && kind == evicted -> answer_write(unknown)
	:: else
	fi;
	open_attempt[A.write] = NONE;
	forget_attempt(id)
}

/* Each process delivers and handles the messages of one attempt. */
active [MAX_ATTEMPTS] proctype run_attempt() {
	byte id = _pid - 2;
end:
	do
	/* The attempt arrives. A follower or an overloaded leader may always reject it. */
	:: d_step { A.is_in_transit -> A.is_in_transit = 0; send_reply(A.reply, rejected) }
	:: d_step { A.is_in_transit && uncommitted_attempt[A.shard] == NONE && owner == A.shard ->
		A.is_in_transit = 0;
		table = TABLE(A.shard, A.router);
		if
		:: ROW(table, A.sequence) == fenced -> skip
#ifndef NO_LOWEST_CHECK
		:: A.sequence < lowest_unresolved[table] -> skip
#endif
#ifndef NO_HORIZON_FOR_ATTEMPT
		:: A.since_index < horizon[A.shard] -> send_reply(A.reply, rejected)
#endif
		:: else -> uncommitted_attempt[A.shard] = id
		fi
	}
	/* A failover drops the entry. */
	:: d_step { uncommitted_attempt[A.shard] == id -> uncommitted_attempt[A.shard] = NONE; send_reply(A.reply, rejected) }
	/* The leader or its successor commits it. */
	:: d_step { uncommitted_attempt[A.shard] == id ->
		uncommitted_attempt[A.shard] = NONE;
		assert(!is_applied[A.write]);                       /* at_most_once */
		assert(answer[A.write] != not_executed);            /* answer_is_true */
		assert(A.write == 1 || !is_applied[1] || has_died); /* order_is_kept */
		is_applied[A.write] = 1;
		table = TABLE(A.shard, A.router);
		do
		:: lowest_unresolved[table] < A.lowest -> ROW(table, lowest_unresolved[table]) = 0; lowest_unresolved[table]++
		:: else -> break
		od;
#ifndef NO_STORED_RESULT
		ROW(table, A.sequence) = stored;
#endif
		record_change(A.shard);
		send_reply(A.reply, result)
	}
	:: d_step { A.reply != 0 -> resolve_attempt(A.reply) }

	/* The router loses the stream, learns of a new leader, or nears its deadline. */
#ifdef RESEND_WITHOUT_FENCE
	:: d_step { A.is_unresolved -> resolve_attempt(rejected) }
#endif
	:: d_step { A.is_unresolved && !A.is_fence_in_transit -> A.is_fence_in_transit = 1; A.fence_reply = 0 }
	:: d_step { A.is_fence_in_transit -> A.is_fence_in_transit = 0; send_reply(A.fence_reply, refused) }
	:: d_step {
#ifdef FENCE_SKIPS_UNCOMMITTED
		A.is_fence_in_transit ->
#else
		A.is_fence_in_transit && uncommitted_attempt[A.shard] == NONE ->
#endif
		A.is_fence_in_transit = 0;
#ifdef FENCE_AT_NEW_OWNER
		target = owner;
#else
		target = A.shard;
#endif
		table = TABLE(target, A.router);
		if
		:: ROW(table, A.sequence) == stored -> send_reply(A.fence_reply, result)
		:: ROW(table, A.sequence) == fenced -> send_reply(A.fence_reply, rejected)
#ifndef NO_HORIZON_FOR_FENCE
		:: ROW(table, A.sequence) == 0 && A.since_index < horizon[target] -> send_reply(A.fence_reply, evicted)
#endif
		:: else ->
#ifndef NO_FENCE_RECORD
			ROW(table, A.sequence) = fenced;
			record_change(target);
#endif
			send_reply(A.fence_reply, rejected)
		fi
	}
#ifdef REFUSED_FENCE_RESOLVES
	:: d_step { A.fence_reply != 0 -> resolve_attempt(A.fence_reply) }
#else
	:: d_step { A.fence_reply != 0 && A.fence_reply != refused -> resolve_attempt(A.fence_reply) }
#endif
	od
}
