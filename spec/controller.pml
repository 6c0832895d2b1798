/* The controllers' recovery (internal/controller/fleet). It needs no leader, and races with the movers. */

/* The source and the epoch of the open attempt. */
#define ATTEMPT_SOURCE (decision == COMMITTED -> OTHER(owner) : owner)
#define ATTEMPT_EPOCH (epoch - (decision == COMMITTED) - 2 * (decision == ROLLED_BACK))

inline apply_decision(applied_decision, source, old_epoch, attempt_number) {
    ok = true;
    is_void = false;
    if
    :: applied_decision == COMMITTED ->
        /* In the other searches the source need not answer, and break_ties has the void. */
        if
        :: RESTORES_MEMORY && REMOVED != REPEAT_LOST_VOID && WAS_UNSEALED(source, attempt_number) -> void_attempt(OTHER(source), old_epoch, attempt_number)
        :: else
        fi;
        activate(OTHER(source), old_epoch, attempt_number, true, false)
    :: applied_decision == ROLLED_BACK -> reinstate(source, old_epoch, attempt_number)
    :: else -> unseal(source, old_epoch, attempt_number)
    fi
}

inline record_outcome(applied_decision, attempt_number, is_applied, needs_rollback) {
    if
    :: is_applied -> complete_attempt(attempt_number, (applied_decision == ROLLED_BACK))
    :: needs_rollback -> roll_back(attempt_number)
    :: else
    fi
}

hidden mtype immediate_decision;
hidden byte immediate_source;
hidden byte immediate_epoch;

inline recover_attempt_without_delay() {
    if
    :: decision != COMPLETED ->
        decide(attempt, false);
        immediate_decision = decision; immediate_source = ATTEMPT_SOURCE; immediate_epoch = ATTEMPT_EPOCH;
        apply_decision(immediate_decision, immediate_source, immediate_epoch, attempt);
        record_outcome(immediate_decision, attempt, ok, is_void)
    :: else
    fi
}

/* Takes over an attempt at any time, whether its mover is dead or merely slow. */
proctype recover_attempts() provided (!halted) {
    byte seen_attempt;
    byte old_epoch;
    bit source;
    mtype seen_decision;
    bool succeeded;
    bool needs_rollback;

    do
    :: d_step {
            seen_attempt == 0 && decision != COMPLETED ->
            decide(attempt, false);
            seen_attempt = attempt; seen_decision = decision; old_epoch = ATTEMPT_EPOCH; source = ATTEMPT_SOURCE
        }
    :: d_step {
            old_epoch != 0 ->
            apply_decision(seen_decision, source, old_epoch, seen_attempt);
            succeeded = ok; needs_rollback = is_void; old_epoch = 0; source = 0
        }
    :: d_step {
            seen_attempt != 0 && old_epoch == 0 ->
            record_outcome(seen_decision, seen_attempt, succeeded, needs_rollback);
            seen_attempt = 0; seen_decision = 0; succeeded = false; needs_rollback = false
        }
    :: d_step { old_epoch != 0 && decision == ROLLED_BACK -> recover_attempt_without_delay() }  /* another controller overtakes this one */
    od
}

/*
 * A mover or a controller that gets no decision. Its knowledge can be arbitrarily stale,
 * so it tries any attempt that the target has begun, at any time.
 */
proctype break_ties() provided (!halted) {
    byte seen_attempt;
    byte old_epoch;
    bit source;

    do
    :: d_step {
            seen_attempt == 0 && MAX(primary[0].begun_attempt, primary[1].begun_attempt) > 0 &&
                MAX(primary[0].begun_attempt, primary[1].begun_attempt) <= MAX_VOIDED_ATTEMPT ->
            source = (primary[0].begun_attempt > 0);
            void_attempt(OTHER(source), primary[OTHER(source)].epoch, primary[OTHER(source)].begun_attempt);
            if
            :: ok -> seen_attempt = primary[OTHER(source)].begun_attempt; old_epoch = primary[OTHER(source)].epoch
            :: else -> source = 0
            fi
        }
    :: d_step {
            REMOVED == VOID_BEFORE_UNSEAL && decision == UNDECIDED ->
            seen_attempt = attempt; old_epoch = epoch; source = owner
        }
    :: d_step { seen_attempt != 0 -> unseal(source, old_epoch, seen_attempt); seen_attempt = 0; old_epoch = 0; source = 0 }
    od
}

mtype = { CONFIRM, FORCE_SEAL, UNSEAL, ACTIVATE, REINSTATE };

/* getCorrection: compares a fence row with the authority's record, as both were at one instant. */
inline choose_correction(cell, correction) {
    if
    :: cell != owner && IS_OWNING(cell) && primary[cell].epoch < epoch && GUARD(SEAL_AFTER_COMPLETION, decision == COMPLETED) -> correction = FORCE_SEAL
    :: cell == owner && primary[cell].epoch == epoch && !IS_CONFIRMED(cell) ->
        correction = CONFIRM;
        /* The deposed primary may hold the seal of an undecided attempt. */
        decision = (decision == UNDECIDED && REMOVED != ABORT_BEFORE_CONFIRM -> ABORTED : decision)
    :: cell == owner && decision == COMPLETED && primary[cell].epoch == epoch && primary[cell].state == SEALED -> correction = UNSEAL
    :: cell == owner && decision == COMPLETED && primary[cell].epoch == epoch - 1 && primary[cell].state == IMPORTING -> correction = ACTIVATE
    :: cell == owner && decision == COMPLETED && primary[cell].epoch == epoch - 2 && rolled_back_attempt != 0 -> correction = REINSTATE
    :: else -> correction = 0
    fi
}

inline apply_correction(cell, correction, owner_route_epoch, attempt_number) {
    if
    :: correction == FORCE_SEAL -> force_seal(cell, owner_route_epoch)
    :: correction == CONFIRM -> confirm_timeline(cell, owner_route_epoch)
    :: correction == UNSEAL -> unseal(cell, owner_route_epoch, attempt_number)
    :: correction == ACTIVATE -> activate(cell, owner_route_epoch - 1, attempt_number, true, true)
    :: correction == REINSTATE -> reinstate(cell, owner_route_epoch - 2, attempt_number)
    :: else
    fi
}

#define GET_CORRECTED_ATTEMPT(cell, correction) (correction == UNSEAL -> primary[cell].sealed_attempt : MAX(committed_attempt, rolled_back_attempt))

hidden mtype immediate_step;
hidden byte immediate_attempt;

inline correct_without_delay(cell) {
    choose_correction(cell, immediate_step);
    immediate_attempt = GET_CORRECTED_ATTEMPT(cell, immediate_step);
    apply_correction(cell, immediate_step, epoch, immediate_attempt)
}

/*
 * Repeats what a promoted standby has missed. Its other two corrections, which end an export
 * or an import that has no job, take a new generation and are instances of clean_up.
 */
proctype reconcile_cell(bit own_cell) provided (!halted) {
    mtype step;
    byte session_start_count;
    byte seen_epoch;
    byte seen_attempt;

    do
    :: d_step {
            step == 0 ->
            choose_correction(own_cell, step);
            if
            :: step != 0 -> session_start_count = START_COUNT(own_cell); seen_epoch = epoch; seen_attempt = GET_CORRECTED_ATTEMPT(own_cell, step)
            :: else
            fi
        }
    :: d_step {
            step != 0 ->
            if
            :: GUARD(CORRECTION_SESSION, session_start_count == START_COUNT(own_cell)) -> apply_correction(own_cell, step, seen_epoch, seen_attempt)
            :: else
            fi;
            step = 0; session_start_count = 0; seen_epoch = 0; seen_attempt = 0
        }
    :: d_step { step != 0 -> correct_without_delay(own_cell) }  /* another controller overtakes this one */
    od
}

/* Both kinds of recovery, with no other action in between. */
inline recover_without_delay() {
    /* The second pass applies a rollback. */
    for (loop_index : 1 .. 2) {
        recover_attempt_without_delay()
    }
    /* An unsealed row can need a confirmation as well. */
    for (loop_index : 1 .. 2) {
        correct_without_delay(0);
        correct_without_delay(1)
    }
}
