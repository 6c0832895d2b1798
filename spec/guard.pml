/* The read guard, for one tenant and one pooled connection to one cell, whose admission can come from another connection. README.md describes the model. */

/* The guards. The test removes each with -DREMOVED=NAME. */
#define REVOKE_AT_ANNOUNCEMENT 1 /* An announcement replaces is_admission_current. */
#define LEASE_LOCK 2 /* A seal takes the lease lock, which a revocation releases after it has sent its invalidation. */
#define ACCEPT_INVALIDATIONS 3 /* A guard in an open transaction processes invalidations before its plan is checked. */
#define GENERATION_FIRST 4 /* admit_tenant does not read the generation after the state. */
#define NO_GENERATION_IF_ANNOUNCED 5 /* After an announcement, an admission has no generation. */
#define READ_EXPORT_STATE 6 /* Each guard of such an admission reads the tenant's row. */
#define ADMISSION_PER_SERVER_RUN 7 /* An admission ends when its server restarts. */
#define MINIMUM_EPOCH 8 /* admit_tenant refuses an epoch below the router's. */
#define ADMISSION_EPOCH 9 /* An admission does not cover a higher minimum epoch than it was made for. */
#define SEAL_AFTER_ANNOUNCEMENT 10 /* A seal makes the announcement of its lease, unless there is one. */
#define REVOKE_AT_EXPORT 11 /* begin_export replaces is_admission_current, since an earlier announcement can still apply. */

#ifndef REMOVED
#define REMOVED 0
#endif
#define HAS(guard) (REMOVED != guard)

#define MAX_GENERATION 3
#define MAX_EPOCH 5

mtype = { state_active, state_exporting, state_sealed, state_none, by_generation, by_row };

/* The cell's disk. published_generation is the constant in is_admission_current. */
mtype state = state_active;
byte epoch = 1, generation, published_generation;
bool is_confirmed = true, is_announced;

mtype saved_state = state_none;
byte saved_epoch, saved_generation;
bool has_restored, saved_is_announced;

/* The authority. The cell has the current rows if is_owner and its epoch is route_epoch. */
byte route_epoch = 1;
bool is_owner = true;

/* The server's memory. planned_generation is the constant in the connection's plan. */
bool is_lease_locked, is_invalidation_unsent, is_invalidation_queued, is_in_transaction;
byte planned_generation;

/* The router. It can be paused or cut off at any time. */
byte minimum_epoch = 1, admitted_epoch, admitted_generation;
mtype admitted_kind = state_none;
bool is_request_running;

#define PASSES_FULL_CHECK ((state == state_active || state == state_exporting && is_confirmed) && (epoch >= minimum_epoch || !HAS(MINIMUM_EPOCH)))
#define ADMISSION_KIND (state == state_exporting && is_announced && HAS(NO_GENERATION_IF_ANNOUNCED) -> by_row : by_generation)
#define IS_CURRENT (is_owner && epoch == route_epoch)
/* Whether the cell's rows have been current at any time since the request arrived. */
bool was_current;

inline restart_server() {
	is_lease_locked = false; is_invalidation_unsent = false; is_invalidation_queued = false; is_in_transaction = false;
	planned_generation = published_generation;
	if
	:: HAS(ADMISSION_PER_SERVER_RUN) -> admitted_kind = state_none
	:: else
	fi
}

inline revoke_admissions(is_published) {
	generation++; is_lease_locked = true;
	if
	:: is_published -> published_generation = generation; is_invalidation_unsent = true
	:: else
	fi
}

inline accept_invalidations() {
	if
	:: is_invalidation_queued -> is_invalidation_queued = false; planned_generation = published_generation
	:: else
	fi
}

active proctype move_tenant() {
	do
	:: atomic { state == state_active && !is_lease_locked && generation < MAX_GENERATION ->
		state = state_exporting; is_confirmed = true; revoke_admissions(HAS(REVOKE_AT_EXPORT)) }
	:: atomic { state == state_exporting && !is_announced && !is_lease_locked && generation < MAX_GENERATION ->
		is_announced = true; revoke_admissions(HAS(REVOKE_AT_ANNOUNCEMENT)) }
	/* Another tenant's move. It does not hold this tenant's lease lock. */
	:: atomic { generation < MAX_GENERATION -> generation++; published_generation = generation; is_invalidation_unsent = true }
	/* A new lease. */
	:: atomic { is_announced && !is_lease_locked -> is_announced = false }
	/* A commit is visible first, then sends its invalidations, and then releases its locks. */
	:: atomic { is_invalidation_unsent -> is_invalidation_unsent = false; is_invalidation_queued = true }
	:: atomic { is_lease_locked && !is_invalidation_unsent -> is_lease_locked = false }
	/* The end of an export. Its revocation only ends the readers' lock, so the model omits it. */
	:: atomic { state == state_exporting && is_confirmed && !is_lease_locked -> state = state_active }
	:: atomic { state == state_exporting && is_confirmed && IS_CURRENT && (!is_lease_locked || !HAS(LEASE_LOCK)) &&
		(is_announced || !HAS(SEAL_AFTER_ANNOUNCEMENT)) -> state = state_sealed }
	/* An unseal, or the activation of another cell. */
	:: atomic { state == state_sealed && IS_CURRENT -> state = state_exporting }
	:: atomic { state == state_sealed && IS_CURRENT && route_epoch < MAX_EPOCH -> route_epoch++; is_owner = false }
	/* The tenant returns. An activation replaces no function. */
	:: atomic { state == state_sealed && !is_owner && route_epoch < MAX_EPOCH ->
		route_epoch++; is_owner = true; epoch = route_epoch; is_confirmed = true; was_current = is_request_running;
		if
		:: state = state_active
		:: state = state_exporting
		fi }
	od
}

/* A restart ends a running request without a result, so the model has it between requests. */
active proctype inject_faults() {
	do
	/* A failover that loses the seal. */
	:: atomic { state == state_sealed && !is_request_running -> state = state_exporting; is_confirmed = false; restart_server() }
	:: atomic { saved_state == state_none && is_confirmed -> saved_state = state; saved_epoch = epoch; saved_generation = generation; saved_is_announced = is_announced }
	/* A restore of a disk copy from before a move. */
	:: atomic { saved_state != state_none && saved_epoch < route_epoch && !has_restored && !is_request_running ->
		has_restored = true; state = saved_state; epoch = saved_epoch; is_confirmed = true; is_announced = saved_is_announced;
		generation = saved_generation; published_generation = saved_generation; restart_server() }
	od
}

active proctype serve_requests() {
	bool is_admitted;
	mtype read_kind;
	do
	:: minimum_epoch = route_epoch
	:: is_in_transaction = false
	/* The router adopts the result of another connection's full check. This connection processes no invalidation for it. */
	:: atomic { !is_in_transaction && PASSES_FULL_CHECK -> admitted_kind = ADMISSION_KIND; admitted_generation = generation; admitted_epoch = minimum_epoch }
	:: atomic { is_request_running = true; was_current = IS_CURRENT };
		atomic {
			if
			:: !is_in_transaction || HAS(ACCEPT_INVALIDATIONS) -> accept_invalidations()
			:: else
			fi;
			is_in_transaction = true
		};
		is_admitted = (admitted_epoch >= minimum_epoch || !HAS(ADMISSION_EPOCH)) && (
			admitted_kind == by_generation && planned_generation == admitted_generation ||
			admitted_kind == by_row && (state == state_exporting || !HAS(READ_EXPORT_STATE)));
		if
		:: !is_admitted ->
			atomic {
				read_kind = ADMISSION_KIND;
				admitted_generation = generation;
				is_admitted = PASSES_FULL_CHECK
			};
			atomic {
				admitted_generation = (HAS(GENERATION_FIRST) -> admitted_generation : generation);
				admitted_kind = (is_admitted -> read_kind : state_none);
				admitted_epoch = minimum_epoch; read_kind = state_none
			}
		:: else
		fi;
		atomic {
			/* After a restore, only a router that knows of a later epoch than the disk's can tell. */
#ifdef ANY_ROUTER
			assert(!is_admitted || was_current);
#else
			assert(!is_admitted || was_current || has_restored && minimum_epoch <= saved_epoch);
#endif
			is_request_running = false; was_current = false; is_admitted = false
		}
	od
}
