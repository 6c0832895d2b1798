/* The admission lock, which replaces the later guards of a transaction, for one tenant and one pooled connection to one cell.
   guard.pml shows that a guard which runs admits no stale request. README.md describes the model. */

/* The guards. The test removes each with -DREMOVED=NAME. */
#define LOCK_BEFORE_INVALIDATIONS 1 /* The guard processes invalidations after it has taken the lock. */
#define SEAL_ENDS_HOLDERS 2 /* A seal waits until each holder has ended or is recorded as guarded. */
#define SEAL_AFTER_INVALIDATION 3 /* That search follows the invalidation of begin_export, by the lease lock. */
#define FORCED_SEAL_LOCKS 4 /* A forced seal holds the lock exclusively until it has sent its invalidation. */
#define OMIT_ONLY_IF_ACTIVE 5 /* Only the admission of an active tenant lets a transaction omit guards. */
#define OMIT_ONLY_IF_CACHED 6 /* A guard that has fallen back to the full check lets it omit none. */
#define ROLLBACK_RESTORES_GUARDS 7 /* A rollback to a savepoint can release the lock, so the next statement has a guard. */
#define RESTORE_BEFORE_RECORD 8 /* A router stops omitting guards on a backend before it has that recorded. */
#define RECORD_HAS_START_TIME 9 /* A record names a backend by its start time too, since a process ID is reused. */

#ifndef REMOVED
#define REMOVED 0
#endif
#define HAS(guard) (REMOVED != guard)
#define MAX_GENERATION 3
#define MAX_BACKEND 3

mtype = { state_active, state_exporting, state_sealed, state_none };

/* The cell's disk. recorded_backend is the start time in cellshift.guarded_backend for the process ID, or 0. */
mtype state = state_active, saved_state = state_none;
byte generation, recorded_backend, saved_generation, saved_backend;
/* False from a start of the server until a controller has sealed the tenants that have left. */
bool is_confirmed = true;
/* False once another cell can have accepted a write. */
bool is_owner = true;

/* The server's memory. backend stands for the start time of the connection's process. Every process has the same ID. */
byte backend = 1, planned_generation;
bool is_invalidation_unsent, is_invalidation_queued, is_in_transaction, holds_lock, is_locked_exclusively, is_terminated;
/* A seal or a forced seal has searched for holders, and has not committed. It holds the lease lock. */
bool is_sealing, is_forcing;

/* The router. It can be paused at any step, and never needs to learn of a move. pending_backend is a record in flight, or 0. */
mtype admitted_state = state_none;
byte admitted_generation, pending_backend;
bool omits_guards, is_restored;

/* Whether the cell has owned the tenant at any time since the request arrived. */
bool was_owner;

#define IS_RECORDED (recorded_backend == backend || recorded_backend != 0 && !HAS(RECORD_HAS_START_TIME))
#define HAS_UNGUARDED_HOLDER (holds_lock && !IS_RECORDED)
#define IS_LEASE_FREE (!is_sealing && !is_forcing && !is_invalidation_unsent && !is_locked_exclusively)
#define PASSES_FULL_CHECK (state != state_sealed && (is_confirmed || is_owner))

inline revoke_admissions() { generation++; is_invalidation_unsent = true }

inline accept_invalidations() {
    if
    :: is_invalidation_queued -> is_invalidation_queued = false; planned_generation = generation
    :: else
    fi
}

inline terminate_backend() { is_terminated = true; holds_lock = false; is_in_transaction = false }

inline restart_server() {
    terminate_backend(); is_invalidation_unsent = false; is_invalidation_queued = false; is_locked_exclusively = false;
    is_sealing = false; is_forcing = false; is_confirmed = false; admitted_state = state_none
}

active proctype move_tenant() {
    do
    :: atomic { state == state_active && is_owner && IS_LEASE_FREE && generation < MAX_GENERATION ->
        state = state_exporting; revoke_admissions() }
    :: atomic { state == state_exporting && is_owner && IS_LEASE_FREE && generation < MAX_GENERATION -> state = state_active; revoke_admissions() }
    /* A commit is visible first, then sends its invalidations, and then releases its locks. */
    :: atomic { is_invalidation_unsent -> is_invalidation_unsent = false; is_invalidation_queued = true }
    :: atomic { is_locked_exclusively && !is_forcing && !is_invalidation_unsent -> is_locked_exclusively = false }
    /* A timeout can end at any time. */
    :: atomic { holds_lock -> terminate_backend() }
    /* The search for holders and the commit are separate steps. */
    :: atomic { state == state_exporting && is_confirmed && !is_forcing && (!is_invalidation_unsent || !HAS(SEAL_AFTER_INVALIDATION)) &&
            (!HAS_UNGUARDED_HOLDER || !HAS(SEAL_ENDS_HOLDERS)) -> is_sealing = true }
    :: atomic { is_sealing -> is_sealing = false; state = state_sealed }
    /* Another cell is activated after the seal has returned. */
    :: atomic { state == state_sealed && is_owner && !is_invalidation_unsent -> is_owner = false }
    /* A forced seal, or the revocation of a duplicate. The tenant can be active, with current admissions. */
    :: atomic { state != state_sealed && !holds_lock && IS_LEASE_FREE && generation < MAX_GENERATION ->
        is_forcing = true; is_locked_exclusively = HAS(FORCED_SEAL_LOCKS) }
    :: atomic { is_forcing -> is_forcing = false; state = state_sealed; revoke_admissions() }
    :: atomic { !is_confirmed && (is_owner || state == state_sealed) && !is_invalidation_unsent -> is_confirmed = true }
    od
}

active proctype inject_faults() {
    do
    :: atomic { saved_state == state_none -> saved_state = state; saved_generation = generation; saved_backend = recorded_backend }
    /* A restore of a disk copy, or a failover to a standby that lags. A standby gives no admission. */
    :: atomic { saved_state != state_none && backend < MAX_BACKEND && !is_terminated ->
        state = saved_state; generation = saved_generation; recorded_backend = saved_backend; restart_server() }
    od
}

/* The record of a guarded backend uses another connection, and can arrive at any later time. */
active proctype restore_guards() {
    do
    :: atomic { pending_backend == 0 && (is_restored || !HAS(RESTORE_BEFORE_RECORD)) -> pending_backend = backend }
    :: is_restored = true
    :: atomic { pending_backend != 0 -> recorded_backend = pending_backend; pending_backend = 0 }
    od
}

active proctype serve_requests() {
    bool is_admitted, is_cached;
    do
    :: atomic { is_terminated && backend < MAX_BACKEND ->
        backend++; is_terminated = false; omits_guards = false; is_restored = false; is_invalidation_queued = false; planned_generation = generation }
    /* Any connection's full check. An unconfirmed server gives no admission. */
    :: atomic { !is_in_transaction && is_confirmed && state != state_sealed -> admitted_state = state; admitted_generation = generation }
    /* A commit or a rollback. A prepared transaction keeps the lock, and runs no statement. */
    :: atomic { is_in_transaction = false; holds_lock = false; omits_guards = false }
    :: atomic { is_in_transaction -> holds_lock = false; omits_guards = omits_guards && !HAS(ROLLBACK_RESTORES_GUARDS) }
    :: atomic { !is_terminated && !is_in_transaction -> is_in_transaction = true; accept_invalidations() }
    :: atomic { is_in_transaction || is_terminated && omits_guards -> was_owner = is_owner };
       if
       :: omits_guards && !is_restored -> is_admitted = true
       :: else ->
          if
          :: !HAS(LOCK_BEFORE_INVALIDATIONS) -> atomic { accept_invalidations() }
          :: else
          fi;
          if
          :: atomic { !is_locked_exclusively && !is_restored && admitted_state != state_none && (admitted_state == state_active || !HAS(OMIT_ONLY_IF_ACTIVE)) ->
              holds_lock = !is_terminated; omits_guards = true }
          :: omits_guards = false
          fi;
          if
          :: HAS(LOCK_BEFORE_INVALIDATIONS) -> atomic { accept_invalidations() }
          :: else
          fi;
          /* The guard of an exporting tenant is exact, by guard.pml. */
          atomic {
              is_cached = admitted_state == state_active && planned_generation == admitted_generation || admitted_state == state_exporting && state != state_sealed;
              is_admitted = is_cached || PASSES_FULL_CHECK;
              omits_guards = omits_guards && is_admitted && (is_cached || !HAS(OMIT_ONLY_IF_CACHED)); is_cached = false
          }
       fi;
       /* The statement runs only if its process still exists. */
       atomic { assert(!is_admitted || is_terminated || was_owner); was_owner = false; is_admitted = false }
    od
}
