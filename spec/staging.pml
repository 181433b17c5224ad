/*
 * Spin model of one staged part of a snapshot, which migration.pml abstracts as an ImportChunk. It
 * covers the destination's three replicas; docs/design/migration.md describes the mechanism.
 *
 * Scope: a part with a base table and a delta table above it. A sender stages both on any set of
 * replicas that it accepts and proposes the entry. Each replica applies it, fetches a table that it
 * lacks, ingests in the background, takes a checkpoint and deletes its staged tables. Any replica may
 * crash at any time, and one may lose its disk.
 *
 * Properties:
 * - reads_are_current: a replica that has applied the entry answers only from base plus delta.
 * - part_is_recoverable: once the entry has committed, some replica can still produce the part.
 *
 * Variants that remove or weaken a guard:
 *   NO_STAGING_QUORUM        the entry is proposed once one replica holds the tables
 *   READ_BEFORE_INGESTION    reads do not wait for the pending tables
 *   INGEST_IN_ARRIVAL_ORDER  a table is ingested as soon as it is staged
 *   CHECKPOINT_WITHOUT_WAIT  a checkpoint passes the entry while a table is pending
 *   SWEEP_BEFORE_CHECKPOINT  the staged tables are deleted while the entry may still be replayed
 */

#define BASE 1
#define DELTA 2
#define BOTH 3

#ifdef NO_STAGING_QUORUM
#define MIN_HOLDERS 1
#else
#define MIN_HOLDERS 2
#endif

typedef Replica {
  /* On disk. */
  byte staged;      /* set of tables */
  byte ingested;    /* set of tables */
  bit is_delta_on_top;
  bit has_checkpoint;
  /* Volatile. */
  bit has_applied;
  byte pending      /* set of tables */
}

Replica replica[3];
bit is_committed, has_lost_disk;
hidden byte reads_are_current, part_is_recoverable;

#define HAS_PART(r) (replica[r].ingested == BOTH && replica[r].is_delta_on_top)
#define HOLDS_TABLES(r) (replica[r].staged == BOTH)
#define IS_SOURCE(r) (HOLDS_TABLES(r) || replica[r].has_checkpoint && HAS_PART(r))
#define IS_STAGED_ANYWHERE(table) ((replica[0].staged | replica[1].staged | replica[2].staged) & table)

#ifdef INGEST_IN_ARRIVAL_ORDER
#define IS_NEXT(r, table) true
#else
#define IS_NEXT(r, table) (table == BASE || !(replica[r].pending & BASE))
#endif
#ifdef READ_BEFORE_INGESTION
#define MAY_READ(r) true
#else
#define MAY_READ(r) (replica[r].pending == 0)
#endif
#ifdef CHECKPOINT_WITHOUT_WAIT
#define MAY_CHECKPOINT(r) true
#else
#define MAY_CHECKPOINT(r) (replica[r].pending == 0)
#endif
#ifdef SWEEP_BEFORE_CHECKPOINT
#define MAY_SWEEP(r) (replica[r].has_applied && replica[r].pending == 0)
#else
#define MAY_SWEEP(r) replica[r].has_checkpoint
#endif

inline run_replica_step(r, table) {
  if
  :: !is_committed -> replica[r].staged = replica[r].staged | table
  :: is_committed && !replica[r].has_applied -> replica[r].has_applied = 1; replica[r].pending = BOTH
  :: (replica[r].pending & table) && IS_STAGED_ANYWHERE(table) -> replica[r].staged = replica[r].staged | table
  :: (replica[r].pending & replica[r].staged & table) && IS_NEXT(r, table) ->
    replica[r].ingested = replica[r].ingested | table;
    replica[r].is_delta_on_top = (table == DELTA);
    replica[r].pending = replica[r].pending & ~table
  :: replica[r].has_applied && MAY_READ(r) -> reads_are_current = HAS_PART(r); assert(reads_are_current)
  :: replica[r].has_applied && MAY_CHECKPOINT(r) -> replica[r].has_checkpoint = 1
  :: MAY_SWEEP(r) -> replica[r].staged = 0
  /* A crash. The entry is replayed unless a checkpoint covers it. */
  :: replica[r].has_applied = replica[r].has_checkpoint; replica[r].pending = 0
  :: !has_lost_disk ->
    has_lost_disk = 1;
    replica[r].staged = 0; replica[r].ingested = 0; replica[r].is_delta_on_top = 0;
    replica[r].has_checkpoint = 0; replica[r].has_applied = 0; replica[r].pending = 0
  fi
}

active proctype run_destination() {
  byte actor, chosen_table;
  bit is_proposed;

  do
  :: atomic {
      select(actor : 0 .. 2);
      select(chosen_table : BASE .. DELTA);
      if
      :: run_replica_step(actor, chosen_table)
      :: HOLDS_TABLES(0) + HOLDS_TABLES(1) + HOLDS_TABLES(2) >= MIN_HOLDERS -> is_proposed = 1
      :: is_proposed -> is_committed = 1
      fi;
      actor = 0; chosen_table = 0;
      part_is_recoverable = !is_committed || IS_SOURCE(0) || IS_SOURCE(1) || IS_SOURCE(2);
      assert(part_is_recoverable)
    }
  od
}
