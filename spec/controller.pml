/* The controllers' recovery (internal/controller/fleet). It needs no leader, and races with the movers. */

/* Applies a decision to the cells. source and old_epoch are those of the attempt. */
inline apply_decision(is_committed, source, old_epoch, attempt_number) {
    if
    :: is_committed -> activate(OTHER(source), old_epoch, attempt_number, true)
    :: else -> unseal(source, old_epoch, attempt_number); ok = true
    fi
}

/* Takes over an attempt at any time, whether its mover is dead or merely slow. */
proctype recover_attempts() provided (!halted) {
    byte seen_attempt;
    byte old_epoch;
    bit source;
    bool is_committed;
    bool succeeded;

    do
    :: d_step {
            decision != COMPLETED ->
            decide(attempt, false);
            seen_attempt = attempt;
            is_committed = (decision == COMMITTED);
            old_epoch = epoch - is_committed;
            source = (is_committed -> OTHER(owner) : owner)
        }
        d_step { apply_decision(is_committed, source, old_epoch, seen_attempt); succeeded = ok; old_epoch = 0; source = 0; is_committed = 0 }
        d_step {
            if
            :: succeeded -> complete_attempt(seen_attempt)
            :: else
            fi;
            seen_attempt = 0; succeeded = false
        }
    od
}

mtype = { CONFIRM, FORCE_SEAL, UNSEAL, ACTIVATE };

/* getCorrection: compares a fence row with the authority's record, as both were at one instant. */
inline choose_correction(cell, correction) {
    if
    :: cell != owner && IS_OWNING(cell) && primary[cell].epoch < epoch -> correction = FORCE_SEAL
    :: cell == owner && primary[cell].epoch == epoch && !IS_CONFIRMED(cell) ->
        correction = CONFIRM;
        /* The deposed primary may hold the seal of an undecided attempt. */
        decision = (decision == UNDECIDED && REMOVED != ABORT_BEFORE_CONFIRM -> ABORTED : decision)
    :: cell == owner && decision == COMPLETED && primary[cell].epoch == epoch && primary[cell].state == SEALED -> correction = UNSEAL
    :: cell == owner && decision == COMPLETED && primary[cell].epoch == epoch - 1 && primary[cell].state == IMPORTING -> correction = ACTIVATE
    :: else -> correction = 0
    fi
}

inline apply_correction(cell, correction, route_epoch, attempt_number) {
    if
    :: correction == FORCE_SEAL -> force_seal(cell, route_epoch)
    :: correction == CONFIRM -> confirm_timeline(cell, route_epoch)
    :: correction == UNSEAL -> unseal(cell, route_epoch, attempt_number)
    :: correction == ACTIVATE -> activate(cell, route_epoch - 1, attempt_number, true)
    :: else
    fi
}

#define GET_CORRECTED_ATTEMPT(cell, correction) (correction == UNSEAL -> primary[cell].sealed_attempt : committed_attempt)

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
    byte session_timeline;
    byte seen_epoch;
    byte seen_attempt;

    do
    :: d_step {
            step == 0 ->
            choose_correction(own_cell, step);
            if
            :: step != 0 -> session_timeline = timeline[own_cell]; seen_epoch = epoch; seen_attempt = GET_CORRECTED_ATTEMPT(own_cell, step)
            :: else
            fi
        }
    :: d_step {
            step != 0 ->
            if
            :: GUARD(CORRECTION_SESSION, session_timeline == timeline[own_cell]) -> apply_correction(own_cell, step, seen_epoch, seen_attempt)
            :: else
            fi;
            step = 0; session_timeline = 0; seen_epoch = 0; seen_attempt = 0
        }
    :: d_step { step != 0 -> correct_without_delay(own_cell) }  /* another controller overtakes this one */
    od
}

/* Both kinds of recovery, with no other action in between. */
inline recover_without_delay() {
    if
    :: decision != COMPLETED ->
        decide(attempt, false);
        if
        :: decision == COMMITTED -> apply_decision(true, OTHER(owner), epoch - 1, attempt)
        :: else -> apply_decision(false, owner, epoch, attempt)
        fi;
        decision = (ok -> COMPLETED : decision)
    :: else
    fi;
    /* An unsealed row can need a confirmation as well. */
    for (loop_index : 1 .. 2) {
        correct_without_delay(0);
        correct_without_delay(1)
    }
}
