/*
 * Spin model of a read on a follower, which docs/design/replication.md describes.
 *
 * Scope: one follower of a slot's first owner reads two keys that every write sets to the same new value. The shard may
 * commit plain and spilled writes, replace its leader, hand the slot off and purge it, and the next owner may write.
 * The follower applies one operation at a time, and any step may be delayed for ever, as by a pause or a partition.
 *
 * Abstractions: the log holds only committed entries. A leader is elected by two of three voters, so the follower and
 * the first leader cannot both stay in the first term. migration.pml covers the handoff itself.
 *
 * Property:
 * - read_is_linearizable: both keys have one value, which is no older than the last write acknowledged before the read.
 *
 * Variants that remove or weaken a guard:
 *   NO_TERM_CHECK           a deposed leader answers a request of a later term
 *   NO_OWN_TERM_COMMIT      a new leader answers before it knows its predecessor's commits
 *   REUSE_OLD_INDEX         the read uses an index that was requested before it arrived
 *   NO_APPLY_WAIT           the follower reads before it has applied the index
 *   NO_OWNER_CHECK          the follower reads a slot that it has handed off
 *   NO_SPILL_CHECK          the follower reads while a spilled transaction is partly applied
 *   NO_READ_VALIDATION      a read ignores the index of its key's last write
 *   RECORD_AFTER_WRITE      the apply records that index after the write
 */

#define MAX_INDEX 6

mtype = { write_both, commit_spill, apply_first_part, apply_last_part, hand_off, purge };

/* The shard. Entry i of the log has the given kind and value. */
mtype kind[MAX_INDEX + 1];
byte entry_value[MAX_INDEX + 1];
byte commit_index, acknowledged_value = 1;
bit is_handed_off;
/* The first leader keeps its commit index once it is deposed. The second learns the commit index late. */
bit has_second_leader, has_first_leader_stepped_down, has_own_term_commit;
byte first_leader_index;

/* The follower. */
byte follower_term = 1, applied_index;
byte stored[2] = 1, write_index[2];
bit owns_slot = 1, has_spill_record;
hidden byte read_is_linearizable;

#define IS_SPILLING (kind[commit_index] == commit_spill || kind[commit_index] == apply_first_part)

inline commit_entry(new_kind) {
  commit_index++; kind[commit_index] = new_kind; entry_value[commit_index] = acknowledged_value;
  has_own_term_commit = has_second_leader;
  first_leader_index = (has_second_leader -> first_leader_index : commit_index)
}

active proctype run_shard() {
end:
  do
  :: d_step { !is_handed_off && !IS_SPILLING && commit_index < MAX_INDEX - 2 -> acknowledged_value++; commit_entry(write_both) }
  :: d_step { !is_handed_off && !IS_SPILLING && commit_index < MAX_INDEX - 4 -> acknowledged_value++; commit_entry(commit_spill) }
  :: d_step { kind[commit_index] == commit_spill -> commit_entry(apply_first_part) }
  :: d_step { kind[commit_index] == apply_first_part -> commit_entry(apply_last_part) }
  :: d_step { !is_handed_off && !IS_SPILLING -> is_handed_off = 1; commit_entry(hand_off) }
  :: d_step { kind[commit_index] == hand_off -> commit_entry(purge) }
  /* The next owner writes. */
  :: d_step { is_handed_off && acknowledged_value == entry_value[commit_index] -> acknowledged_value++ }
  :: d_step { !has_second_leader -> has_second_leader = 1; follower_term = 2 }
  :: d_step { !has_second_leader -> has_second_leader = 1; has_first_leader_stepped_down = 1 }
  :: d_step { has_second_leader -> follower_term = 2 }
  :: d_step { has_second_leader -> has_own_term_commit = 1 }
  od
}

inline write_key(key, value) {
#ifdef RECORD_AFTER_WRITE
  stored[key] = value; write_index[key] = applied_index + 1
#else
  write_index[key] = applied_index + 1; stored[key] = value
#endif
}

#define NEXT_KIND kind[applied_index + 1]
#define NEXT_VALUE entry_value[applied_index + 1]

active proctype run_applier() {
end:
  do
  :: applied_index < commit_index ->
    if
    :: NEXT_KIND == write_both -> write_key(0, NEXT_VALUE); write_key(1, NEXT_VALUE)
    :: NEXT_KIND == commit_spill -> has_spill_record = 1
    :: NEXT_KIND == apply_first_part -> write_key(0, NEXT_VALUE)
    :: NEXT_KIND == apply_last_part -> write_key(1, NEXT_VALUE); has_spill_record = 0
    :: NEXT_KIND == hand_off -> owns_slot = 0
    :: NEXT_KIND == purge -> write_key(0, 0); write_key(1, 0)
    fi;
    applied_index++
  od
}

#ifdef NO_TERM_CHECK
#define FIRST_LEADER_ANSWERS (!has_first_leader_stepped_down)
#else
#define FIRST_LEADER_ANSWERS (!has_first_leader_stepped_down && request_term == 1)
#endif
#ifdef NO_READ_VALIDATION
#define IS_UNCHANGED(key) true
#else
#define IS_UNCHANGED(key) (write_index[key] <= snapshot_index)
#endif

/* A guard that blocks stands for a read that is run again, forwarded or redirected. */
active proctype run_read() {
  byte oldest_allowed_value, request_term, read_index, snapshot_index, first_value, second_value;

#ifndef REUSE_OLD_INDEX
  oldest_allowed_value = acknowledged_value;
#endif
  request_term = follower_term;
end_answer:
  if
  :: d_step { FIRST_LEADER_ANSWERS -> read_index = first_leader_index }
  :: d_step { request_term == 2 && has_own_term_commit -> read_index = commit_index }
#ifdef NO_OWN_TERM_COMMIT
  :: d_step { request_term == 2 && !has_own_term_commit -> read_index = applied_index }
#endif
  fi;
#ifdef REUSE_OLD_INDEX
  oldest_allowed_value = acknowledged_value;
#endif
#ifndef NO_APPLY_WAIT
end_apply:
  applied_index >= read_index;
#endif
  snapshot_index = applied_index;
#ifndef NO_OWNER_CHECK
end_owner:
  owns_slot;
#endif
#ifndef NO_SPILL_CHECK
end_spill:
  !has_spill_record;
#endif
  first_value = stored[0];
end_first:
  IS_UNCHANGED(0);
  second_value = stored[1];
end_second:
  IS_UNCHANGED(1);
  d_step {
    read_is_linearizable = first_value == second_value && first_value >= oldest_allowed_value;
    assert(read_is_linearizable)
  }
}
