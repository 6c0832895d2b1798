/*
 * One attempt whose source can be restored at any step, and the controller's confirmation of each new server
 * (internal/controller/fleet/confirmation.go). A client without a router uses the source only while it is confirmed.
 * A router without the controllers uses it after a check of its own (internal/router/pool/open_attempts.go).
 */
#define NO_GUARD 0
#define REQUIRE_CONFIRMATION 1  /* a server refuses every tenant from its start to its confirmation */
#define SYNCHRONIZE_FIRST 2     /* the controller's record is at least as new as its session */
#define CHECK_DEPARTURE 3       /* no confirmation while a tenant that has left is not sealed */
#define CHECK_COMMITTED 4       /* nor while an owning row lacks a committed attempt that is not completed */
#define CHECK_UNDECIDED 5       /* nor an undecided one */
#define CONFIRM_IN_SESSION 6    /* the confirmation is written in the session that has read the rows */
#define CHECK_BEGUN_ATTEMPT 7   /* a router does not use a source without a record of an attempt that the target has begun */
#define READ_ATTEMPT_FIRST 8    /* it reads the target's attempt before its epoch */
#define SUSPEND_EXPORT 9        /* or it makes that source refuse the tenant, until the unseal or a controller's abort */
#ifndef REMOVED
#define REMOVED NO_GUARD
#endif
#define GUARD(name, condition) (REMOVED == name || (condition))
#define MAX_RESTORES 2

mtype = { NO_ATTEMPT, UNDECIDED, ABORTED, COMMITTED, COMPLETED };
mtype attempt = NO_ATTEMPT;
bool is_sealed;
bool is_unsealed;       /* the source's row records the attempt's unseal */
bool is_suspended;      /* the source's row has a negated timeline */
bool has_sealed, is_void, is_target_active;
byte incarnation, confirmed_incarnation, routed_incarnation;

proctype run_attempt() {
    do
    :: d_step { attempt == NO_ATTEMPT -> attempt = UNDECIDED }
    :: d_step { attempt != NO_ATTEMPT && !has_sealed && !is_unsealed && !is_suspended -> is_sealed = true; has_sealed = true }
    :: d_step { attempt == UNDECIDED && has_sealed -> attempt = COMMITTED }
    :: d_step { attempt == UNDECIDED -> attempt = ABORTED }
    :: d_step { attempt == ABORTED -> is_suspended = false }
    :: d_step { attempt != NO_ATTEMPT && !is_target_active -> is_void = true }
    :: d_step { attempt == ABORTED || is_void -> is_sealed = false; is_unsealed = true; is_suspended = false }
    :: d_step { attempt == COMMITTED && !is_void -> is_target_active = true }
    :: d_step { is_target_active -> attempt = COMPLETED }
    :: d_step { attempt == COMPLETED -> is_sealed = true }
    od
}

proctype restore_source() {
    do
    :: d_step { incarnation < MAX_RESTORES -> incarnation++; is_sealed = false; is_unsealed = false; is_suspended = false }
    od
}

proctype confirm_server() {
    mtype record = NO_ATTEMPT;
    byte session;
    bool saw_seal, saw_unseal;

    do
    :: session = incarnation;
        record = (REMOVED == SYNCHRONIZE_FIRST -> record : attempt);
        if
        :: d_step { session == incarnation -> saw_seal = is_sealed; saw_unseal = is_unsealed }
            if
            :: d_step {
                (saw_seal || GUARD(CHECK_DEPARTURE, record != COMPLETED)
                    && (saw_unseal || GUARD(CHECK_COMMITTED, record != COMMITTED) && GUARD(CHECK_UNDECIDED, record != UNDECIDED))) &&
                GUARD(CONFIRM_IN_SESSION, session == incarnation) -> confirmed_incarnation = incarnation }
            :: skip
            fi
        :: skip
        fi
    od
}

#define IS_BEGUN (attempt != NO_ATTEMPT && !is_void && !is_target_active)

proctype check_server_in_router() {
    byte session;
    bool saw_attempt, saw_later_epoch;

    do
    :: session = incarnation;
        if
        :: REMOVED == READ_ATTEMPT_FIRST -> saw_later_epoch = is_target_active; saw_attempt = IS_BEGUN
        :: else -> saw_attempt = IS_BEGUN; saw_later_epoch = is_target_active
        fi;
        if
        :: d_step {
            session == incarnation && (is_sealed || !saw_later_epoch && GUARD(CHECK_BEGUN_ATTEMPT, !saw_attempt || is_unsealed)) ->
            routed_incarnation = incarnation }
        :: d_step {
            session == incarnation && saw_attempt && !is_sealed && !is_unsealed ->
            is_suspended = REMOVED != SUSPEND_EXPORT; routed_incarnation = incarnation }
        :: skip
        fi
    od
}

proctype check_invariants() {
    assert(!is_target_active || is_sealed || is_suspended || !GUARD(REQUIRE_CONFIRMATION, confirmed_incarnation == incarnation || routed_incarnation == incarnation))
}

init {
    atomic { run check_invariants(); run run_attempt(); run restore_source(); run confirm_server(); run check_server_in_router() }
}
