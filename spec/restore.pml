/*
 * One attempt whose authority is lost, and the decision that `restore` or `cell add` derives from the two fence rows
 * (internal/controller/fleet/restore.go). The old mover keeps running, and gets no further decision.
 */
#define NO_GUARD 0
#define MARK_IN_DRAIN 1         /* the drain's transaction marks the steps after the seal as pending */
#define CLEAR_AFTER_STEPS 2     /* the mark is cleared after those steps */
#define COMMIT_AFTER_STEPS 3    /* the mover asks for a commit only after it has cleared the mark */
#define READ_MARK 4             /* an attempt with the mark is rolled back */
#define READ_DRAIN 5            /* so is one without a drain record */
#define END_SOURCE_FIRST 6      /* a commit first makes a delayed unseal fail */
#ifndef REMOVED
#define REMOVED NO_GUARD
#endif
#define GUARD(name, condition) (REMOVED == name || (condition))

mtype = { SERVING, SEALED, IMPORTING, DEPARTED, UNDECIDED, COMMITTED, ABORTED };
mtype source = SERVING;
mtype target = IMPORTING;
mtype decision = UNDECIDED;
bool has_sealed, is_drained, has_mark, has_run_steps, has_cleared_mark;
bool is_unsealed;       /* the attempt can no longer seal */
bool is_authority_lost;

proctype run_mover() {
    do
    :: d_step { source == SERVING && !has_sealed && !is_unsealed -> source = SEALED; has_sealed = true }
    :: d_step { !is_drained && target == IMPORTING -> is_drained = true; has_mark = (REMOVED != MARK_IN_DRAIN) }
    :: d_step { has_sealed && is_drained -> has_run_steps = true }
    :: d_step { is_drained && GUARD(CLEAR_AFTER_STEPS, has_run_steps) -> has_mark = false; has_cleared_mark = true }
    :: d_step { !is_authority_lost && decision == UNDECIDED && has_sealed && is_drained && GUARD(COMMIT_AFTER_STEPS, has_cleared_mark) -> decision = COMMITTED }
    :: d_step { !is_authority_lost && decision == UNDECIDED -> decision = ABORTED }
    :: d_step { decision == COMMITTED -> target = SERVING }
    :: d_step { decision == ABORTED && source != DEPARTED -> source = SERVING; is_unsealed = true }
    od
}

proctype restore_authority() {
    bool saw_drain, is_incomplete;

    is_authority_lost = true;
    source == SEALED;
    d_step { target == IMPORTING -> saw_drain = is_drained }
    is_incomplete = !GUARD(READ_MARK, !has_mark) || !GUARD(READ_DRAIN, saw_drain);
    if
    :: is_incomplete -> d_step { source = SERVING; is_unsealed = true }
    :: else ->
        d_step { GUARD(END_SOURCE_FIRST, source == SEALED) -> source = (REMOVED == END_SOURCE_FIRST -> source : DEPARTED) }
        d_step { assert(is_drained); target = SERVING }
    fi;
    assert(source == SERVING || target == SERVING)
}

proctype check_invariants() {
    assert(!(source == SERVING && target == SERVING) && (target != SERVING || has_run_steps))
}

init {
    atomic { run check_invariants(); run run_mover(); run restore_authority() }
}
