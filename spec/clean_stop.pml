/*
 * Spin model of the record of a clean stop, with which a rebooted replica resumes beside a silent voter.
 * docs/design/replication.md describes the mechanism.
 *
 * Scope: replica A stops, crashes, reboots, and has its disk copied to a backup and restored on either of two hosts. Each start
 * reaches any of the controllers and the voters B and C. The controllers may change their leader, be restored, or be recovered empty.
 *
 * Protocol: at a stop, A may leave a token on its disk, with one voter (the witness), and in the memory of the controllers' leader.
 * A start without a durability marker may consume both copies. Any other start that does not reach the witness must consume the controllers'.
 * The record takes two writes, and a crash may precede the marker's update after each. Only the second has the proof.
 * A process may claim tokens and crash. They then belong to its host until a reboot, a start there, or a claim from the other host.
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
 *   SINGLE_WRITE              the record takes one write
 *   NO_CONTEST                a claim from another host leaves a token with its first claimant
 *   LASTING_INCARNATION       a host keeps its claims after a start
 */

#ifndef MAX_RUNS
#define MAX_RUNS 3
#endif
#define NO_VOTER 2

/* A disk is 3 times the number of the last run that it has seen, plus its writes of a record. That number is the token of the run's stop. */
byte last_run = 1, last_disk = 3, disks[2], markers[2], backup;
byte witness_of[MAX_RUNS + 1] = NO_VOTER;
/* An owner is 0, or 1 plus the host that has claimed the token. */
byte voter_owners[2], controller_owner;
/* A resumption is the last run that has started without a marker, as far as the process knows. */
byte voter_tokens[2], voter_resumptions[2];
byte controller_token, controller_resumption, saved_token;
bit is_running = 1, is_recording, host;
hidden byte disk_is_current, voter, reaches_controllers;

#define DISK disks[host]
#define RUN (DISK / 3)
#define IS_DOWN (!is_running && !is_recording)
#ifdef SINGLE_WRITE
#define WRITE_COUNT 1
#else
#define WRITE_COUNT 2
#endif
#define REACHES_MARKER (markers[host] == DISK || markers[host] + 1 == DISK && DISK % 3 != 0)
#define IS_GRANTED(token, owner) (token == RUN && (owner == 0 || owner == host + 1))
#define HAS_RECORD (DISK % 3 != 0 && reaches_controllers && IS_GRANTED(controller_token, controller_owner))
#define NEEDS_NO_RECORD (DISK % 3 == 0 || witness_of[RUN] == voter)
/* trust-disks beside a former directory with a marker depends on the controllers without any record too. */
#define IS_TRUTHFUL (DISK == last_disk && markers[1 - host] == 0)
#define IS_FENCED (voter_resumptions[voter] > RUN || reaches_controllers && controller_resumption > RUN)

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
#define ACCEPTS_RECORD (HAS_RECORD && DISK % 3 == WRITE_COUNT)
#else
#define ACCEPTS_RECORD (HAS_RECORD && DISK % 3 == WRITE_COUNT && IS_GRANTED(voter_tokens[voter], voter_owners[voter]))
#endif

inline claim_token(token, owner) {
	if
	:: token != 0 && owner == 0 -> owner = host + 1
#ifndef NO_CONTEST
	:: token != 0 && owner == 2 - host -> token = 0; owner = 0
#endif
	:: else
	fi
}

inline claim_from_controllers() {
	if
	:: reaches_controllers && DISK % 3 != 0 && controller_token == RUN -> claim_token(controller_token, controller_owner)
	:: else
	fi
}

inline void_own_token(token, owner) {
	if
	:: owner == host + 1 -> token = 0; owner = 0
	:: else
	fi
}

inline delete_incarnation() {
	void_own_token(voter_tokens[0], voter_owners[0]);
	void_own_token(voter_tokens[1], voter_owners[1]);
	void_own_token(controller_token, controller_owner)
}

inline start_run() {
	last_run++;
	if
	:: !REACHES_MARKER ->
		voter_resumptions[voter] = last_run;
		controller_resumption = (reaches_controllers -> last_run : controller_resumption)
	:: else
	fi;
	if
	:: !REACHES_MARKER || DISK % 3 != 0 -> claim_token(voter_tokens[voter], voter_owners[voter])
	:: else
	fi;
	claim_from_controllers();
#ifndef LASTING_INCARNATION
	delete_incarnation();
#endif
	DISK = 3 * last_run;
	last_disk = DISK;
	markers[host] = DISK;
	is_running = 1
}

inline begin_record() {
	if
	:: is_running && last_run < MAX_RUNS && reaches_controllers ->
		witness_of[last_run] = voter;
		voter_tokens[voter] = last_run;
		voter_owners[voter] = 0;
		controller_token = last_run;
		controller_owner = 0;
		is_running = 0;
		is_recording = 1
	:: else
	fi
}

inline start_beside_one_voter() {
	if
	:: IS_DOWN && last_run < MAX_RUNS && DISK != 0 && !IS_FENCED &&
			(REACHES_MARKER && ACCEPTS_MARKER || markers[host] == 0 && (ACCEPTS_RECORD || IS_TRUTHFUL && ACCEPTS_TRUST)) ->
		disk_is_current = RUN == last_run;
		assert(disk_is_current);
		start_run()
	:: else
	fi
}

/* The positions of both voters make any disk safe. */
inline start_beside_both_voters() {
	if
	:: IS_DOWN && last_run < MAX_RUNS && DISK != 0 && markers[host] == 0 ->
		claim_token(voter_tokens[1 - voter], voter_owners[1 - voter]);
		start_run();
		voter_resumptions[1 - voter] = last_run
	:: else
	fi
}

/* The processes that a step reaches are no part of the state. */
#define REACHING(index, reaches, step) :: d_step { voter = index; reaches_controllers = reaches; step }
#define REACHING_ANY(step) REACHING(0, 0, step) REACHING(0, 1, step) REACHING(1, 0, step) REACHING(1, 1, step)

active proctype replica() {
	disks[0] = 3;
	markers[0] = 3;
end:	do
	:: d_step { last_run < MAX_RUNS; is_running = 0; is_recording = 0 }
	REACHING_ANY(begin_record())
	:: d_step { is_recording && markers[host] == DISK && DISK % 3 < WRITE_COUNT; DISK++; last_disk = DISK }
	:: d_step { is_recording; markers[host] = DISK }
	:: d_step { IS_DOWN && DISK % 3 != 0; claim_token(voter_tokens[0], voter_owners[0]) }
	:: d_step { IS_DOWN && DISK % 3 != 0; claim_token(voter_tokens[1], voter_owners[1]) }
	:: d_step { IS_DOWN; reaches_controllers = 1; claim_from_controllers() }
	REACHING_ANY(start_beside_one_voter())
	REACHING_ANY(start_beside_both_voters())
	:: d_step { IS_DOWN; host = 1 - host }
	:: d_step { IS_DOWN; markers[host] = 0; delete_incarnation() }
	/* A start with a vote floor leaves no marker, although the host has not rebooted. */
	:: d_step { IS_DOWN; markers[host] = 0 }
	:: d_step { !is_running; backup = DISK }
	:: d_step { IS_DOWN; DISK = backup }
	:: d_step { IS_DOWN; DISK = disks[1 - host] }
	/* Controllers that are restored know at least as much as empty ones. */
	:: d_step { controller_token = saved_token; controller_owner = 0; controller_resumption = 0 }
#ifdef DURABLE_RECORD
	:: saved_token = controller_token
#else
	:: d_step { controller_token = 0; controller_owner = 0 }
#endif
	od
}
