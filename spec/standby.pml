/*
 * A guarded read on a standby of the source, which can stop, start and be cut off without noticing
 * (require_current_standby in internal/fence/sql/confirmed_server.sql, and internal/mover/replicate/standbys.go).
 * A cascading standby is one that the primary's pg_stat_replication omits.
 */
#define NO_GUARD 0
#define REPLAY_BEFORE_READ 1    /* the read waits for the replay of all received WAL */
#define REQUIRE_LISTING 2       /* it requires a record of the standby's current start */
#define WAIT_FOR_RECEIPT 3      /* the commit waits until each standby that ran before the attempt has received the seal */
#define WAIT_FOR_STREAMING 4    /* and each that streams from the primary */
#ifndef REMOVED
#define REMOVED NO_GUARD
#endif
#define GUARD(name, condition) (REMOVED == name || (condition))
#define MAX_STARTS 2

typedef Log { byte listed_start; bool has_seal };
Log primary, received, replayed;
#define COPY_LOG(to, from) to.listed_start = from.listed_start; to.has_seal = from.has_seal

byte start_count;
bool is_running, is_cascading, is_attempt_open, is_committed;

proctype run_standby() {
    do
    /* A cascading standby that starts during an attempt is assumed not to be listed and cut off before the seal. */
    :: d_step { !is_running && start_count < MAX_STARTS && !(is_cascading && is_attempt_open && !primary.has_seal) -> is_running = true; start_count++ }
    :: is_running = false
    :: d_step { is_running -> primary.listed_start = start_count }
    :: d_step { is_running -> COPY_LOG(received, primary) }
    :: d_step { is_running -> COPY_LOG(replayed, received) }
    :: d_step {
        is_running && !replayed.has_seal && GUARD(REPLAY_BEFORE_READ, !received.has_seal) &&
        GUARD(REQUIRE_LISTING, replayed.listed_start == start_count) -> assert(!is_committed) }
    od
}

proctype run_attempt() {
    byte session_start;

    d_step { session_start = (is_running -> start_count : 0); is_attempt_open = true }
    primary.has_seal = true;
    GUARD(WAIT_FOR_STREAMING, is_cascading || !is_running || received.has_seal);
    GUARD(WAIT_FOR_RECEIPT, session_start == 0 || is_running && session_start == start_count && received.has_seal);
    is_committed = true
}

init {
    if
    :: is_cascading = true
    :: skip
    fi;
    atomic { run run_standby(); run run_attempt() }
}
