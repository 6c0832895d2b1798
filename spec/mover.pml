/* The mover's two jobs. A process holds one lease, and does not learn that it was superseded until a step fails. */

/* One round (internal/data/transfer): read the logged keys from the source, then write them to the target. */
inline read_source() {
    snapshot_is_current[lease] = primary[source].complete && log_is_complete[lease]
}

inline write_target() {
    ok = HOLDS_IMPORT_LEASE(OTHER(source), route_epoch, lease);
    primary[OTHER(source)].complete = (ok -> snapshot_is_current[lease] : primary[OTHER(source)].complete);
    snapshot_is_current[lease] = false
}

/* The final round's transactions can fail after the seal has been sent. */
inline commit_transfers() {
    if
    :: d_step { write_target(); is_drained = ok }
    :: d_step { is_drained = false; snapshot_is_current[lease] = false }
    fi
}

inline record_drain() {
    d_step {
        is_drained = is_drained && HOLDS_IMPORT_LEASE(OTHER(source), route_epoch, lease) &&
            GUARD(DRAIN_SESSION, target_start_count == START_COUNT(OTHER(source)));
        target_start_count = 0;
        if
        :: is_drained ->
            mark_drained(OTHER(source), own_attempt);
            is_drained = ok;
            if
            :: REMOVED != TARGET_STANDBY -> replay_log(OTHER(source))
            :: else
            fi
        :: else
        fi
    }
}

inline release_freeze() {
    if
    :: freeze_holder[source] == lease -> end_freeze(source)
    :: else
    fi
}

/* The source's standby may be disconnected, and then does not replay the seal. */
inline seal_source() {
    d_step {
        is_sealed = MAY_SEAL(source, route_epoch, lease, own_attempt) && GUARD(SEAL_IN_FREEZE, freeze_holder[source] == lease);
        if
        :: is_sealed -> write_seal(source, route_epoch, own_attempt)
        :: else
        fi;
        release_freeze()
    }
}

inline join_results() {
    d_step {
        succeeded = succeeded && GUARD(COMMIT_AFTER_DRAIN, is_drained) && GUARD(COMMIT_AFTER_SEAL, is_sealed);
        is_drained = false; is_sealed = false; target_start_count = 0; snapshot_is_current[lease] = false
    }
}

/* A forward or reverse replication job (internal/mover), with its attempts (internal/mover/cutover). */
proctype replicate(byte lease; byte route_epoch; bit source) provided (!halted) {
    byte own_attempt;
    byte target_start_count;
    bool succeeded;
    bool is_drained;
    bool is_sealed;

start:
    atomic {
        begin_export(source, route_epoch, lease);
        succeeded = ok;
        /* A reverse job calls this only in a revert, before it checks the standbys. */
        if
        :: ok -> permit_seal(source)
        :: else
        fi;
        if
        :: ok && REMOVED != SOURCE_STANDBY -> replay_log(source)
        :: else
        fi
    }
    d_step { succeeded -> begin_import(OTHER(source), route_epoch, lease); succeeded = ok }
    d_step { succeeded && GUARD(WAIT_FOR_WRITERS, !writer_is_open[source] || writer_has_lock[source]) -> log_is_complete[lease] = true }

    do
    :: d_step { succeeded -> read_source() }
        d_step { write_target() }
    :: /* After an error the job starts again, under the same lease. */
        atomic { succeeded = false; log_is_complete[lease] = false; goto start }
    :: /* 1 Prepare */
        d_step {
            succeeded && generation == lease && epoch == route_epoch &&
                (decision == COMPLETED && attempt < MAX_ATTEMPTS || decision == UNDECIDED && REMOVED == SINGLE_EXECUTION) ->
            attempt = (decision == COMPLETED -> attempt + 1 : attempt);
            decision = UNDECIDED;
            own_attempt = attempt;
            if
            :: REMOVED == SNAPSHOT_AFTER_FREEZE -> read_source()
            :: else
            fi
        }
        /* 2 Freeze. A second session takes the snapshot; the seal fails if that was earlier. The target records the attempt. */
        d_step {
            succeeded = MAY_SEAL(source, route_epoch, lease, own_attempt) &&
                freeze_holder[source] == 0 && GUARD(FREEZE_WAITS, !writer_has_lock[source]);
            if
            :: succeeded -> freeze_holder[source] = lease; freeze_attempt[source] = own_attempt
            :: else
            fi;
            if
            :: succeeded && REMOVED != SNAPSHOT_AFTER_FREEZE -> read_source()
            :: else
            fi;
            succeeded = succeeded && HOLDS_IMPORT_LEASE(OTHER(source), route_epoch, lease);
            target_start_count = (succeeded -> START_COUNT(OTHER(source)) : 0);
            if
            :: succeeded && REMOVED != BEGIN_BEFORE_SEAL && RECORDS_BEGIN_SEPARATELY -> begin_attempt(OTHER(source), own_attempt); succeeded = ok
            :: else
            fi
        }
        /* 3 Drain and 4 Seal run concurrently, and each can fail alone. */
        if
        :: atomic { succeeded -> seal_source(); commit_transfers() }; atomic { record_drain(); join_results() }
        :: d_step { succeeded -> write_target(); is_drained = ok }; record_drain(); atomic { seal_source(); join_results() }
        :: atomic { succeeded && REMOVED == DRAIN_AFTER_TRANSFERS -> seal_source(); is_drained = true }; record_drain();
            atomic { succeeded = is_drained; commit_transfers(); join_results() }
        :: atomic { !succeeded -> d_step { release_freeze() }; join_results() }
        fi;
        /* 5 Commit. A mover that gives up on a seal which is still in flight behaves like recover_attempts. */
        if
        :: /* The request is lost. */
            atomic { own_attempt <= MAX_VOIDED_ATTEMPT -> succeeded = false; own_attempt = 0; log_is_complete[lease] = false; goto start }
        :: d_step {
                if
                :: generation == lease -> decide(own_attempt, succeeded)
                :: else
                fi;
                succeeded = (committed_attempt == own_attempt)
            }
        fi;
        /* 6 Activate, or unseal. */
        if
        :: /* The authority's answer is lost. The mover then behaves like break_ties. */
            atomic { succeeded = false; own_attempt = 0; log_is_complete[lease] = false; goto start }
        :: succeeded ->
            if
            :: d_step { HAS_TARGET_SESSION -> activate(OTHER(source), route_epoch, own_attempt, true, false); succeeded = ok }
            :: d_step { HAS_TARGET_SESSION -> activate(OTHER(source), route_epoch, own_attempt, false, false); succeeded = ok }
            fi;
            d_step { succeeded -> complete_attempt(own_attempt, false) }
            break
        :: !succeeded ->
            d_step { unseal(source, route_epoch, own_attempt) }
            d_step { complete_attempt(own_attempt, false); own_attempt = 0; succeeded = true }
        fi
    od
}

/* An abort, a purge, or the end of reverse replication. */
proctype clean_up(byte lease; byte route_epoch; bit source) provided (!halted) {
    bool succeeded;

    d_step { end_export(source, route_epoch, lease) }
    d_step { begin_import(OTHER(source), route_epoch, lease); succeeded = ok }
    if
    :: d_step { succeeded && HOLDS_IMPORT_LEASE(OTHER(source), route_epoch, lease) -> primary[OTHER(source)].complete = false }
        d_step { end_import(OTHER(source), route_epoch, lease, false) }
    :: d_step { end_import(OTHER(source), route_epoch, lease, true) }
    fi
}
