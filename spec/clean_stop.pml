/*
 * Spin model of the record of a clean stop, with which a rebooted replica resumes beside a silent voter.
 * docs/design/replication.md describes the mechanism.
 *
 * Scope: replica A stops, crashes, reboots, and has its disk copied to a backup and restored on either of two hosts. Each start
 * reaches any of the controllers and the voters B and C. The controllers may change their leader, be restored, or be recovered empty.
 *
 * Protocol: at a stop, A may leave a token on its disk, with one voter (the witness), and in the memory of the controllers' leader.
 * A start without a durability marker may consume both copies. Any other start that does not reach the witness must consume the controllers'.
 *
 * Property:
 * - disk_is_current: a process that starts without the positions of both voters has the disk that ran last.
 *
 * Variants that keep a restart available which the protocol makes wait:
 *   MARKER_SKIPS_CONTROLLERS  a durability marker suffices while the witness and the controllers are silent
 *   MARKER_SKIPS_LOST_RECORD  it suffices if the controllers have no record, and know of no other resumption
 *   TRUST_SKIPS_CONTROLLERS   a truthful trust-disks suffices while the witness and the controllers are silent
 *   DURABLE_RECORD            the controllers store the record in their log, so that it outlasts their elections
 *   NO_WITNESS                the record is valid with either voter, while the marker still suffices with the witness
 */

#ifndef MAX_RUNS
#define MAX_RUNS 3
#endif
#define NO_VOTER 2

/* A disk is the number of the last run that it has seen, and so is the token of that run's stop. */
byte last_run = 1, disks[2], markers[2], backup;
byte witness_of[MAX_RUNS + 1] = NO_VOTER;
/* A resumption is the last run that has started without a marker, as far as the process knows. */
byte voter_tokens[2], voter_resumptions[2];
byte controller_token, controller_resumption, saved_token, saved_resumption;
bit is_running = 1, host, voter, reaches_controllers;
hidden byte disk_is_current;

#define DISK disks[host]
#define HAS_RECORD (reaches_controllers && controller_token == DISK)
#define NEEDS_NO_RECORD (witness_of[DISK] == NO_VOTER || witness_of[DISK] == voter)
/* trust-disks beside a former directory with a marker depends on the controllers without any record too. */
#define IS_TRUTHFUL (DISK == last_run && markers[1 - host] == 0)
#define IS_FENCED (voter_resumptions[voter] > DISK || reaches_controllers && controller_resumption > DISK)

#if defined(MARKER_SKIPS_CONTROLLERS)
#define ACCEPTS_MARKER (NEEDS_NO_RECORD || HAS_RECORD || !reaches_controllers)
#elif defined(MARKER_SKIPS_LOST_RECORD)
#define ACCEPTS_MARKER (NEEDS_NO_RECORD || reaches_controllers)
#else
#define ACCEPTS_MARKER (NEEDS_NO_RECORD || HAS_RECORD)
#endif
#ifdef TRUST_SKIPS_CONTROLLERS
#define ACCEPTS_TRUST true
#else
#define ACCEPTS_TRUST (NEEDS_NO_RECORD || reaches_controllers)
#endif
#ifdef NO_WITNESS
#define ACCEPTS_RECORD HAS_RECORD
#else
#define ACCEPTS_RECORD (HAS_RECORD && voter_tokens[voter] == DISK)
#endif

inline start_run() {
	last_run++;
	if
	:: markers[host] != DISK ->
		voter_resumptions[voter] = last_run;
		controller_resumption = (reaches_controllers -> last_run : controller_resumption)
	:: else
	fi;
	voter_tokens[voter] = 0;
	controller_token = (reaches_controllers -> 0 : controller_token);
	DISK = last_run;
	markers[host] = last_run;
	is_running = 1
}

active proctype replica() {
	disks[0] = 1;
	markers[0] = 1;
end:	do
	:: is_running = 0
	:: d_step {
		is_running && reaches_controllers;
		witness_of[last_run] = voter;
		voter_tokens[voter] = last_run;
		controller_token = last_run;
		is_running = 0
	}
	:: d_step {
		!is_running && last_run < MAX_RUNS && DISK != 0 && !IS_FENCED &&
			(markers[host] == DISK && ACCEPTS_MARKER || markers[host] == 0 && (ACCEPTS_RECORD || IS_TRUTHFUL && ACCEPTS_TRUST));
		disk_is_current = DISK == last_run;
		assert(disk_is_current);
		start_run()
	}
	:: d_step {
		/* The positions of both voters make any disk safe. */
		!is_running && last_run < MAX_RUNS && DISK != 0 && markers[host] == 0;
		start_run();
		voter_tokens[1 - voter] = 0;
		voter_resumptions[1 - voter] = last_run
	}
	:: voter = 1 - voter
	:: reaches_controllers = 1 - reaches_controllers
	:: d_step { !is_running; host = 1 - host }
	:: d_step { !is_running; markers[host] = 0 }
	:: d_step { !is_running; backup = DISK }
	:: d_step { !is_running; DISK = backup }
	:: d_step { controller_token = 0; controller_resumption = 0 }
#ifdef DURABLE_RECORD
	:: d_step { saved_token = controller_token; saved_resumption = controller_resumption }
#else
	:: controller_token = 0
	:: saved_resumption = controller_resumption
#endif
	:: d_step { controller_token = saved_token; controller_resumption = saved_resumption }
	od
}
