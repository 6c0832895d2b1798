/*
 * The cutover and its recovery, for one tenant on two cells. README.md states what is
 * checked, what is assumed, and how to run it.
 *
 * There are no clocks: a timeout is an action that can happen at any time. A process that
 * crashes is one that is never scheduled again, and a delayed command is a step that is
 * scheduled late. Spin explores every such order.
 */

/* The bounds of one run. */
#ifndef MAX_GENERATIONS
#define MAX_GENERATIONS 2   /* leases, each held by a mover process of its own */
#endif
#ifndef MAX_ATTEMPTS
#define MAX_ATTEMPTS 2
#endif
#ifndef MAX_FAILOVERS
#define MAX_FAILOVERS 0
#endif
#ifndef MAX_RESTORES
#define MAX_RESTORES 0      /* returns of cell 1 to a disk copy, taken while it was importing */
#endif
#ifndef RESTORES_MEMORY
#define RESTORES_MEMORY 0   /* a restore keeps the start time, and loses only a void whose unseal has ended */
#endif
#ifndef MAX_VOIDED_ATTEMPT
#define MAX_VOIDED_ATTEMPT 0    /* later attempts get a decision in time */
#endif

/*
 * The guards. With -DREMOVED=NAME, the condition of GUARD(NAME, condition) is not checked.
 * The test requires a counterexample for each of them.
 */
#define NO_GUARD 0
#define WAIT_FOR_WRITERS 1          /* the copy starts after the writers that logged nothing have ended */
#define FREEZE_WAITS 2              /* a freeze waits for the writers that hold the tenant's lock */
#define WRITERS_WAIT 3              /* a writer waits for a freeze */
#define SEAL_IN_FREEZE 4            /* the seal commits in the freezing transaction */
#define COMMIT_AFTER_SEAL 5         /* the mover asks for a commit only after its seal succeeded */
#define FIRST_DECISION 6            /* the first decision on an attempt is final */
#define ABORTED_ATTEMPT 7           /* an attempt cannot freeze or seal after its unseal */
#define UNSEAL_ATTEMPT 8            /* an unseal does not undo a later attempt */
#define ACTIVATE_ATTEMPT 9          /* an activation needs the drain record of its epoch and attempt */
#define GENERATION_ORDER 10         /* a cell rejects a lower generation */
#define LEASE_CHECK 11              /* every mover transaction on the target checks its lease */
#define LEASE_AFTER_COMPLETION 12   /* no lease is issued while an attempt is open */
#define TIMELINE_CHECK 13           /* an exporting row is valid only on its confirmed timeline */
#define CONFIRM_ONLY_FROM_ACTIVE 14 /* begin_export confirms the timeline only when it leaves active */
#define ABORT_BEFORE_CONFIRM 15     /* a controller aborts an undecided attempt before it confirms a timeline */
#define CORRECTION_SESSION 16       /* a correction is written in the session that read the fence row */
#define FORCE_SEAL_EPOCH 17         /* a forced seal does not affect a later ownership */
#define DRAIN_SESSION 18            /* the drain is recorded in a session that is older than the final round */
#define TARGET_STANDBY 19           /* the target's standby replays the drain before the commit */
#define SOURCE_STANDBY 20           /* a standby of the source that can be promoted has replayed begin_export and permit_seal */
#define VOID_BEFORE_UNSEAL 21       /* without a decision, the source is unsealed only after a void has succeeded */
#define ACTIVATE_VOIDED 22          /* a voided attempt cannot be activated */
#define ACTIVATE_INCARNATION 23     /* an open attempt is activated only by the server incarnation that began it */
#define VOID_INCARNATION 24         /* an attempt is voided only by the server incarnation that began it */
#define SINGLE_EXECUTION 25         /* the authority gives out each attempt once */
#define SEAL_AFTER_COMPLETION 26    /* reconciliation does not seal the source of an open attempt */
#define ROLL_BACK_OPEN_ATTEMPT 27   /* the authority does not roll back a completed attempt */
#define START_TIME_CHECK 28         /* a restart, and not only a new timeline, makes a new server incarnation */
#define SNAPSHOT_AFTER_FREEZE 29    /* the seal requires that the final round's marker and snapshot follow the freeze */
#define BEGIN_BEFORE_SEAL 30        /* the target has recorded the attempt before the source is sealed */
#define DRAIN_AFTER_TRANSFERS 31    /* the drain record waits for the final round's commits */
#define COMMIT_AFTER_DRAIN 32       /* the mover asks for a commit only after its drain record succeeded */
#define REPEAT_LOST_VOID 33         /* recovery voids a committed attempt again if its source says that it was unsealed */
#ifndef REMOVED
#define REMOVED NO_GUARD
#endif
#define GUARD(name, condition) (REMOVED == name || (condition))
/* Only a void needs the record before the drain, which makes the same one. The largest searches have no void, and omit it. */
#define RECORDS_BEGIN_SEPARATELY (MAX_VOIDED_ATTEMPT > 0 || MAX_FAILOVERS == 0)
/* Assumption: a mover's attempt times out before a restore with memory has ended. */
#define HAS_TARGET_SESSION (!RESTORES_MEMORY || restore_count == 0)
#define MAX(a, b) ((a) > (b) -> (a) : (b))

hidden byte ok;     /* the result of a compare-and-swap, within one d_step */
hidden byte is_void; /* the activation has failed, and can never succeed */
hidden byte loop_index;
bool halted;        /* set by check_invariants, to end an execution */

#include "fence.pml"

/* The authority's record of the tenant (internal/controller/authority). Each d_step on it is one compare-and-swap. */
mtype = { COMPLETED, UNDECIDED, COMMITTED, ABORTED, ROLLED_BACK };
byte owner = 0;
byte epoch = 1;
byte generation;
byte attempt;
byte committed_attempt;
byte rolled_back_attempt;       /* its rollback established the current epoch */
mtype decision = COMPLETED;     /* of the latest attempt */

/* Per generation: no write was made without a log record since the mover waited for writers. */
bool log_is_complete[MAX_GENERATIONS + 1];
/* Per generation: the mover has read rows from the source, and no write has followed. */
bool snapshot_is_current[MAX_GENERATIONS + 1];

/* The only grant of ownership. It takes effect at the activation. */
inline decide(attempt_number, is_commit) {
    if
    :: attempt == attempt_number && (decision == UNDECIDED || REMOVED == FIRST_DECISION && decision != COMPLETED) ->
        if
        :: is_commit -> decision = COMMITTED; committed_attempt = attempt; rolled_back_attempt = 0; owner = OTHER(owner); epoch++
        :: else -> decision = ABORTED
        fi
    :: else
    fi
}

/* Routes the tenant back to the source of a committed attempt that can never be activated. */
inline roll_back(attempt_number) {
    if
    :: committed_attempt == attempt_number && attempt == attempt_number && GUARD(ROLL_BACK_OPEN_ATTEMPT, decision == COMMITTED) ->
        decision = ROLLED_BACK; committed_attempt = 0; rolled_back_attempt = attempt; owner = OTHER(owner); epoch++
    :: else
    fi
}

/* Only the caller that has applied a rollback completes it. */
inline complete_attempt(attempt_number, is_rollback) {
    decision = (attempt == attempt_number && decision != UNDECIDED && (decision == ROLLED_BACK) == is_rollback -> COMPLETED : decision)
}

#include "mover.pml"
#include "controller.pml"

/* An operator starts, aborts, reverts or purges a move, or the scheduler replaces a mover that is silent. */
proctype issue_leases() provided (!halted) {
    do
    :: atomic {
        generation < MAX_GENERATIONS && GUARD(LEASE_AFTER_COMPLETION, decision == COMPLETED) ->
        generation++;
        if
        :: run replicate(generation, epoch, owner)
        :: generation > 1 -> run clean_up(generation, epoch, owner)
        fi
    }
    od
}

/*
 * Clients. They have arbitrarily stale routes, or none: any cell can get a write at any time.
 * A write passes the trigger in one step and commits in another.
 */
proctype write_to(bit cell) provided (!halted) {
    do
    :: d_step {
        !writer_is_open[cell] && IS_SERVING(cell) && (primary[cell].state == ACTIVE || GUARD(WRITERS_WAIT, freeze_holder[cell] == 0)) ->
        writer_is_open[cell] = true;
        writer_has_lock[cell] = (primary[cell].state == EXPORTING)
    }
    :: d_step {
        writer_is_open[cell] ->
        /* The write is acknowledged. It must be on the one serving cell, on top of all earlier writes. */
        assert(primary[cell].complete && !IS_SERVING(OTHER(cell)));
        primary[OTHER(cell)].complete = false;
        standby[OTHER(cell)].complete = false;
        disk_copy.complete = false;
        disk_copy.state = (cell == 1 -> 0 : disk_copy.state);   /* Assumption: nor does a restore. */
        replay_log(cell);   /* Assumption: a failover loses no acknowledged write. */
        for (loop_index : 1 .. MAX_GENERATIONS) {
            snapshot_is_current[loop_index] = false;
            log_is_complete[loop_index] = log_is_complete[loop_index] && writer_has_lock[cell]
        }
        writer_is_open[cell] = false;
        writer_has_lock[cell] = false
    }
    od
}

inline end_sessions(cell) {
    end_freeze(cell);
    writer_is_open[cell] = false;
    writer_has_lock[cell] = false
}

/* What a server does by itself, and its restore. */
proctype run_server(bit cell) provided (!halted) {
    do
    :: d_step { freeze_holder[cell] != 0 -> end_freeze(cell) }  /* a lost connection, or the idle timeout */
    :: d_step { MAX_FAILOVERS > 0 -> replay_log(cell) }
    :: d_step {
        timeline[0] + timeline[1] < MAX_FAILOVERS ->
        copy_row(primary[cell], standby[cell]);
        timeline[cell]++;
        end_sessions(cell)
    }
    :: d_step { cell == 1 && restore_count < MAX_RESTORES && disk_copy.state == 0 && primary[1].state == IMPORTING -> copy_row(disk_copy, primary[1]) }
    :: d_step {
        cell == 1 && restore_count < MAX_RESTORES && disk_copy.state == IMPORTING &&
            (!RESTORES_MEMORY || primary[1].state == IMPORTING && primary[1].voided_attempt == attempt && WAS_UNSEALED(0, attempt)) ->
        copy_row(primary[1], disk_copy);
        replay_log(1);
        restore_count++;
        end_sessions(1)
    }
    od
}

/* Runs in every reachable state, and then ends that execution. */
proctype check_invariants() {
    d_step {
        /* At most one cell serves the tenant. */
        assert(!(IS_SERVING(0) && IS_SERVING(1)));
        /* A read, through however stale a route, sees every acknowledged write. */
        assert(!IS_SERVING(0) || primary[0].complete);
        assert(!IS_SERVING(1) || primary[1].complete);
        /* Without a failover or restore, a completed attempt leaves the route's cell serving. */
        assert(decision != COMPLETED || START_COUNT(0) + START_COUNT(1) > 0 || IS_SERVING(owner));
        /* Without either, a tenant that no cell serves can be unsealed without the authority. */
        assert(!RECORDS_BEGIN_SEPARATELY || START_COUNT(0) + START_COUNT(1) > 0 || IS_SERVING(0) || IS_SERVING(1) || MAY_BREAK_TIE(0) || MAY_BREAK_TIE(1));
        /* If every mover stops now, one pass of a controller makes the route's cell serve, and no other. */
        recover_without_delay();
        assert(decision == COMPLETED && IS_SERVING(owner) && primary[owner].complete && !IS_OWNING(OTHER(owner))
            /* Only an operator returns the tenant from a copy that is older than the drain record. */
            || restore_count > 0 && owner == 1 && primary[1].state == IMPORTING && !HAS_DRAINED(1, epoch - 1, committed_attempt));
#ifdef FINAL_EPOCH
        /* Expected to fail: shows that the bounds allow a cutover that establishes FINAL_EPOCH. */
        assert(epoch < FINAL_EPOCH || committed_attempt == 0);
#endif
        halted = true
    }
}

init {
    atomic {
        d_step {
            primary[0].state = ACTIVE; primary[0].epoch = 1; primary[0].complete = true;
            primary[1].state = FOREIGN; primary[1].epoch = 1;
            replay_log(0); replay_log(1)
        }
        run check_invariants();
        run write_to(0); run write_to(1);
        run run_server(0); run run_server(1);
        run recover_attempts(); run break_ties();
        if
        :: MAX_FAILOVERS + MAX_RESTORES > 0 -> run reconcile_cell(0); run reconcile_cell(1)
        :: else
        fi;
        run issue_leases()
    }
}
