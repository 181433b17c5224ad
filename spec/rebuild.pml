/*
 * Spin model of the recipient of a rebuild. docs/design/replication.md and docs/design/storage.md describe the mechanism.
 *
 * Scope: a snapshot of one base table and one delta table, which arrive in any order on connections of
 * their own while the manifest follows on the stream. The recipient moves the delta to its directory,
 * commits by ingesting the base, and then ingests the delta. The stream may break and the process may
 * crash at any step, any number of times.
 *
 * Property:
 * - state_is_whole: a recipient that is not restoring holds exactly the old or exactly the new state.
 *
 * Variants that remove or weaken a guard:
 *   NO_MANIFEST_CHECK     the restore proceeds with the tables that have arrived
 *   NO_DIRECTORY_SYNC     the move of the delta is not durable before the commit
 *   NO_REPLAY_AT_OPEN     a restart does not ingest the waiting delta
 *   NO_INDEX_CHECK        a restart ingests the delta of a restore that has not committed
 *   REMOVE_BEFORE_INGEST  the directory is removed directly after the commit
 */

#define OLD 1
#define BASE 2
#define DELTA 4
#define NEW (BASE | DELTA)

mtype = { serving, receiving, moved, synced, committed, ingested };

/* On disk. */
byte contents = OLD, incoming;
bit has_new_index, has_delta_file, is_delta_file_durable;
mtype step = serving;
hidden byte state_is_whole;

#ifdef NO_MANIFEST_CHECK
#define HAS_LISTED_TABLES true
#else
#define HAS_LISTED_TABLES (incoming == NEW)
#endif
#if defined(NO_REPLAY_AT_OPEN)
#define MAY_REPLAY false
#elif defined(NO_INDEX_CHECK)
#define MAY_REPLAY true
#else
#define MAY_REPLAY has_new_index
#endif

inline remove_directories() {
  incoming = 0; has_delta_file = 0; is_delta_file_durable = 0
}

active proctype run_recipient() {
  do
  :: atomic {
      if
      :: step == serving && !has_new_index -> step = receiving
      :: step == receiving -> incoming = incoming | BASE
      :: step == receiving -> incoming = incoming | DELTA
      :: step == receiving && HAS_LISTED_TABLES -> has_delta_file = (incoming & DELTA) != 0; step = moved
      :: step == moved ->
#ifndef NO_DIRECTORY_SYNC
        is_delta_file_durable = has_delta_file;
#endif
        step = synced
      :: step == synced ->
        contents = incoming & BASE; has_new_index = 1; step = committed;
#ifdef REMOVE_BEFORE_INGEST
        is_delta_file_durable = 0
#endif
      :: step == committed -> contents = contents | (has_delta_file -> DELTA : 0); step = ingested
      :: step == ingested -> remove_directories(); step = serving
      /* The stream breaks. */
      :: step == receiving || step == moved || step == synced -> remove_directories(); step = serving
      /* A crash, and the next start. A move that was not synced may or may not have survived. */
      :: if
        :: has_delta_file = is_delta_file_durable
        :: skip
        fi;
        contents = contents | (has_delta_file && MAY_REPLAY -> DELTA : 0);
        remove_directories(); step = serving
      fi;
      state_is_whole = step != serving || contents == (has_new_index -> NEW : OLD);
      assert(state_is_whole)
    }
  od
}
