/*
 * The cells: one tenant's fence row on each of two cells, and its changes of state.
 * Each inline is one SQL function of internal/cell/fence/sql/transitions.sql, and is called
 * inside a d_step, because the function runs under the tenant's lease lock.
 * It sets `ok` to the result of its compare-and-swap.
 */

mtype = { ACTIVE, EXPORTING, SEALED, IMPORTING, FOREIGN };

typedef FenceRow {
    mtype state;
    byte epoch;
    byte generation;
    byte aborted_attempt;   /* source: the highest attempt that can no longer seal */
    byte sealed_attempt;    /* source: the attempt that produced SEALED, or 0 */
    byte drained_attempt;   /* target: the highest attempt whose final round is durable */
    byte begun_attempt;     /* target: the highest attempt that the source may have sealed */
    byte begun_incarnation;
    byte voided_attempt;    /* target: the highest attempt that can no longer be activated */
    byte activated_attempt;
    byte confirmed_timeline;
    bool complete           /* the cell's copy holds every acknowledged write */
};

FenceRow primary[2];
FenceRow standby[2];        /* what a promotion would bring back */
byte timeline[2];           /* incremented by a promotion, which ends every session */
FenceRow disk_copy;         /* of cell 1; its state is 0 if there is none */
byte restore_count;         /* a restore keeps the timeline, and ends every session */
byte freeze_holder[2];      /* the generation that holds the tenant's lock exclusively, or 0 */
byte freeze_attempt[2];
bool writer_has_lock[2];    /* a write transaction holds the tenant's lock in shared mode */
bool writer_is_open[2];

#define OTHER(cell) (1 - (cell))
#define START_COUNT(cell) (timeline[cell] + (cell == 1 -> restore_count : 0))
#define INCARNATION(cell) (REMOVED == START_TIME_CHECK || RESTORES_MEMORY -> timeline[cell] : START_COUNT(cell))
#define IS_OWNING(cell) (primary[cell].state == ACTIVE || primary[cell].state == EXPORTING)
#define WAS_UNSEALED(cell, attempt_number) (IS_OWNING(cell) && primary[cell].aborted_attempt >= attempt_number)
/* ownership.timeline of an export that began with an activation, until permit_seal. */
#define UNSEALABLE 255
#define IS_CONFIRMED(cell) (primary[cell].state != EXPORTING || primary[cell].confirmed_timeline == UNSEALABLE || primary[cell].confirmed_timeline == timeline[cell])
/* check_owner passes, and so does the trigger unless the tenant is frozen. */
#define IS_SERVING(cell) (IS_OWNING(cell) && GUARD(TIMELINE_CHECK, IS_CONFIRMED(cell)))
#define MAY_TAKE_GENERATION(cell, new_generation) GUARD(GENERATION_ORDER, primary[cell].generation <= new_generation)
/* check_lease, the first statement of every mover transaction on the target. */
#define HOLDS_IMPORT_LEASE(cell, route_epoch, held_generation) GUARD(LEASE_CHECK, \
    primary[cell].state == IMPORTING && primary[cell].epoch == route_epoch && primary[cell].generation == held_generation)
/* check_attempt, in freeze and again in seal. */
#define MAY_SEAL(cell, route_epoch, held_generation, attempt_number) \
    (primary[cell].state == EXPORTING && primary[cell].epoch == route_epoch && primary[cell].generation == held_generation \
    && GUARD(ABORTED_ATTEMPT, attempt_number > primary[cell].aborted_attempt) && IS_CONFIRMED(cell) && primary[cell].confirmed_timeline != UNSEALABLE)
#define HAS_DRAINED(cell, route_epoch, attempt_number) \
    (primary[cell].state == IMPORTING && primary[cell].epoch == route_epoch && primary[cell].drained_attempt == attempt_number)
#define IS_SAME_INCARNATION(cell) (primary[cell].begun_incarnation == INCARNATION(cell))
#define MAY_VOID(cell, route_epoch, attempt_number) \
    (attempt_number != 0 && primary[cell].state == IMPORTING && primary[cell].epoch == route_epoch && primary[cell].begun_attempt == attempt_number \
    && GUARD(VOID_INCARNATION, IS_SAME_INCARNATION(cell)))
#define MAY_BREAK_TIE(source) (primary[source].state == SEALED && MAY_VOID(OTHER(source), primary[source].epoch, primary[source].sealed_attempt))
/* The attempt is voided, or a failover or restore may have lost its void. */
#define IS_VOID(cell, attempt_number) \
    !(GUARD(ACTIVATE_VOIDED, attempt_number > primary[cell].voided_attempt) && GUARD(ACTIVATE_INCARNATION, IS_SAME_INCARNATION(cell)))

inline copy_row(to, from) {
    to.state = from.state;
    to.epoch = from.epoch;
    to.generation = from.generation;
    to.aborted_attempt = from.aborted_attempt;
    to.sealed_attempt = from.sealed_attempt;
    to.drained_attempt = from.drained_attempt;
    to.begun_attempt = from.begun_attempt;
    to.begun_incarnation = from.begun_incarnation;
    to.voided_attempt = from.voided_attempt;
    to.activated_attempt = from.activated_attempt;
    to.confirmed_timeline = from.confirmed_timeline;
    to.complete = from.complete
}

/* The standby replays everything that its primary has committed. */
inline replay_log(cell) {
    if
    :: MAX_FAILOVERS > 0 -> copy_row(standby[cell], primary[cell])
    :: else
    fi
}

inline end_freeze(cell) {
    freeze_holder[cell] = 0;
    freeze_attempt[cell] = 0
}

inline clear_drain(cell) {
    primary[cell].drained_attempt = 0;
    primary[cell].begun_attempt = 0;
    primary[cell].begun_incarnation = 0
}

inline begin_export(cell, route_epoch, new_generation) {
    ok = IS_OWNING(cell) && primary[cell].epoch == route_epoch && MAY_TAKE_GENERATION(cell, new_generation);
    if
    :: ok ->
        /* A stale mover must not confirm a timeline on which the seal is missing. */
        if
        :: GUARD(CONFIRM_ONLY_FROM_ACTIVE, primary[cell].state == ACTIVE) -> primary[cell].confirmed_timeline = timeline[cell]
        :: else
        fi;
        primary[cell].state = EXPORTING;
        primary[cell].generation = new_generation
    :: else
    fi
}

inline permit_seal(cell) {
    if
    :: primary[cell].confirmed_timeline == UNSEALABLE -> primary[cell].confirmed_timeline = timeline[cell]
    :: else
    fi
}

inline end_export(cell, route_epoch, new_generation) {
    ok = IS_OWNING(cell) && primary[cell].epoch == route_epoch && MAY_TAKE_GENERATION(cell, new_generation) && IS_CONFIRMED(cell);
    if
    :: ok -> primary[cell].state = ACTIVE; primary[cell].generation = new_generation
    :: else
    fi
}

/* A seal of the route's own epoch is undecided, so it does not qualify. */
inline take_import_lease(cell, route_epoch, new_generation) {
    ok = MAY_TAKE_GENERATION(cell, new_generation) && !IS_OWNING(cell) &&
        (primary[cell].epoch < route_epoch || primary[cell].epoch == route_epoch && primary[cell].sealed_attempt == 0);
    primary[cell].generation = (ok -> new_generation : primary[cell].generation)
}

inline begin_import(cell, route_epoch, new_generation) {
    take_import_lease(cell, route_epoch, new_generation);
    if
    :: ok && (primary[cell].state != IMPORTING || primary[cell].epoch < route_epoch) ->
        primary[cell].state = IMPORTING;
        primary[cell].epoch = route_epoch;
        primary[cell].sealed_attempt = 0;
        clear_drain(cell)
    :: else
    fi
}

inline end_import(cell, route_epoch, new_generation, rows_retained) {
    take_import_lease(cell, route_epoch, new_generation);
    if
    :: ok && primary[cell].state == IMPORTING ->
        primary[cell].state = (rows_retained -> SEALED : FOREIGN);
        clear_drain(cell)
    :: else
    fi
}

inline write_seal(cell, new_epoch, attempt_number) {
    primary[cell].state = SEALED;
    primary[cell].epoch = new_epoch;
    primary[cell].sealed_attempt = attempt_number
}

inline unseal(cell, route_epoch, attempt_number) {
    if
    :: primary[cell].epoch == route_epoch ->
        primary[cell].aborted_attempt = MAX(primary[cell].aborted_attempt, attempt_number);
        if
        :: primary[cell].state == SEALED && primary[cell].sealed_attempt != 0 &&
            GUARD(UNSEAL_ATTEMPT, primary[cell].sealed_attempt <= attempt_number) ->
            primary[cell].state = EXPORTING;
            primary[cell].sealed_attempt = 0
        :: else
        fi
    :: else
    fi;
    if
    :: freeze_attempt[cell] <= attempt_number -> end_freeze(cell)
    :: else
    fi
}

inline begin_attempt(cell, attempt_number) {
    if
    :: attempt_number > primary[cell].begun_attempt -> primary[cell].begun_attempt = attempt_number; primary[cell].begun_incarnation = INCARNATION(cell)
    :: else
    fi;
    ok = attempt_number > primary[cell].voided_attempt && IS_SAME_INCARNATION(cell)
}

inline mark_drained(cell, attempt_number) {
    begin_attempt(cell, attempt_number);
    primary[cell].drained_attempt = (ok -> MAX(primary[cell].drained_attempt, attempt_number) : primary[cell].drained_attempt)
}

inline void_attempt(cell, route_epoch, attempt_number) {
    ok = MAY_VOID(cell, route_epoch, attempt_number);
    primary[cell].voided_attempt = (ok -> MAX(primary[cell].voided_attempt, attempt_number) : primary[cell].voided_attempt)
}

/* Unseals the source of a rolled back attempt, and gives it the epoch of the new route. */
inline reinstate(cell, old_epoch, attempt_number) {
    if
    :: primary[cell].epoch == old_epoch ->
        unseal(cell, old_epoch, attempt_number);
        primary[cell].epoch = old_epoch + 2
    :: else
    fi
}

/* is_forced repeats an activation that has succeeded before. */
inline activate(cell, old_epoch, attempt_number, is_exporting, is_forced) {
    is_void = !is_forced && HAS_DRAINED(cell, old_epoch, attempt_number) && IS_VOID(cell, attempt_number);
    if
    :: primary[cell].state == IMPORTING && !is_void &&
        GUARD(ACTIVATE_ATTEMPT, primary[cell].epoch == old_epoch && primary[cell].drained_attempt == attempt_number) ->
        primary[cell].state = (is_exporting -> EXPORTING : ACTIVE);
        primary[cell].epoch = old_epoch + 1;
        primary[cell].confirmed_timeline = UNSEALABLE;
        primary[cell].activated_attempt = attempt_number;
        clear_drain(cell)
    :: else
    fi;
    ok = primary[cell].epoch > old_epoch && primary[cell].activated_attempt >= attempt_number
}

inline confirm_timeline(cell, route_epoch) {
    if
    :: IS_OWNING(cell) && primary[cell].epoch == route_epoch && !IS_CONFIRMED(cell) -> primary[cell].confirmed_timeline = timeline[cell]
    :: else
    fi
}

inline force_seal(cell, owner_epoch) {
    if
    :: IS_OWNING(cell) && GUARD(FORCE_SEAL_EPOCH, primary[cell].epoch < owner_epoch) -> write_seal(cell, owner_epoch, 0)
    :: else
    fi
}
