/*
 * A failover of the target that keeps the verified chunks (internal/cell/checkpoint, internal/mover/replicate/signature.go).
 *
 * The target has two servers. Every commit is asynchronous: the second server receives the primary's state at any step, or never.
 * A promotion exchanges the two, and the former primary keeps its disk. So a later promotion can return to a history that
 * has diverged, as with two standbys or a restored backup. The ledger's LSN is omitted, since a deferred key holds it constant.
 *
 * Each write inserts a new key into the one chunk of a logged table. A set of keys is a bit mask.
 */

#define MAX_WRITES 2
#define MAX_ROUNDS 3
#define MAX_FAILOVERS 2
#define MAX_LEDGERS 3

/* With -DREMOVED=NAME, the condition of GUARD(NAME, condition) is not checked. */
#define NO_GUARD 0
#define TARGET_BEHIND 1         /* a ledger is resumed only if the target has the last released round */
#define UNIQUE_ROUND_NUMBER 2   /* a round's number exceeds that of every earlier round, on any server */
#define RECORD_AFTER_ROWS 3     /* a round's record follows its rows in the target's WAL */
#define RECORD_BEFORE_OPEN 4    /* a run starts after the source has recorded the rounds of the previous one */
#define SIGNATURE_HAS_ID 5      /* a verification holds only for the ledger under which it was made */
#define UNLOGGED_SIGNATURE 6    /* the verification of an unlogged table holds only for one run */
#define FAILOVER_ENDS_RUN 7     /* a run is bound to one primary */
#ifndef REMOVED
#define REMOVED NO_GUARD
#endif
#define GUARD(name, condition) (REMOVED == name || (condition))
#define MAX(a, b) ((a) > (b) -> (a) : (b))

/* Index 0 is the primary, and index 1 the other server. Index 2 serves their exchange, and index 3 stays empty. */
typedef Server { byte rows; bool is_copied; byte ledger_id; byte round; byte verified_id; bool is_unlogged_verified };
Server server[4];
/* The primary has the source's rows of an unlogged table. */
bool has_unlogged_rows;

/* The source. log has the keys in the slot and in the spool. */
byte rows, log, ledger_id, recorded_round;
/* The reader's memory: the keys that it has not released, and a round that the source has not recorded. */
byte queue, unrecorded_round;
/* The run's memory. */
bool is_running, is_applied, is_recorded;
byte round_keys, round_number;

byte write_count, marker_count, failover_count;

#define IS_VERIFIED (server[0].verified_id != 0 && GUARD(SIGNATURE_HAS_ID, server[0].verified_id == server[0].ledger_id))
#define CAN_RESUME (ledger_id != 0 && server[0].ledger_id == ledger_id && GUARD(TARGET_BEHIND, server[0].round >= recorded_round))

inline copy_server(to, from) {
    server[to].rows = server[from].rows; server[to].is_copied = server[from].is_copied; server[to].ledger_id = server[from].ledger_id;
    server[to].round = server[from].round; server[to].verified_id = server[from].verified_id;
    server[to].is_unlogged_verified = server[from].is_unlogged_verified
}

inline end_round() { round_keys = 0; round_number = 0; is_applied = false; is_recorded = false }
inline end_run() { end_round(); is_running = false }

init {
    do
    /* The application, and the reader. */
    :: d_step { write_count < MAX_WRITES -> rows = rows | 1 << write_count; log = log | 1 << write_count; queue = queue | 1 << write_count; write_count++ }
    :: d_step { unrecorded_round != 0 -> recorded_round = MAX(recorded_round, unrecorded_round); unrecorded_round = 0 }
    :: d_step { unrecorded_round == 0 -> log = queue }

    /* checkpoint.Open */
    :: d_step {
        !is_running && GUARD(RECORD_BEFORE_OPEN, unrecorded_round == 0) && (CAN_RESUME || ledger_id < MAX_LEDGERS) ->
        if
        :: CAN_RESUME
        :: else -> ledger_id++; recorded_round = 0; unrecorded_round = 0; server[0].ledger_id = ledger_id; server[0].round = 0
        fi;
        server[0].is_unlogged_verified = server[0].is_unlogged_verified && REMOVED == UNLOGGED_SIGNATURE;
        is_running = true
    }
    /* The chunk commits with its record. */
    :: d_step { is_running && round_keys == 0 && !server[0].is_copied -> server[0].rows = rows; server[0].is_copied = true }
    /* The verification and its repairs, after a complete round. */
    :: d_step { is_running && queue == 0 && server[0].is_copied && !IS_VERIFIED -> server[0].rows = rows; server[0].verified_id = server[0].ledger_id }
    :: d_step { is_running && !server[0].is_unlogged_verified -> has_unlogged_rows = true; server[0].is_unlogged_verified = true }

    /* A round. It drops the keys of a chunk that is not copied. */
    :: d_step {
        is_running && round_keys == 0 && queue != 0 && marker_count < MAX_ROUNDS ->
        marker_count++; round_keys = queue;
        round_number = (REMOVED == UNIQUE_ROUND_NUMBER -> server[0].round + 1 : marker_count)
    }
    :: d_step { round_keys != 0 && !is_applied -> server[0].rows = server[0].rows | (server[0].is_copied -> round_keys : 0); is_applied = true }
    :: d_step { round_keys != 0 && !is_recorded && GUARD(RECORD_AFTER_ROWS, is_applied) -> server[0].round = round_number; is_recorded = true }
    :: d_step { is_applied && is_recorded -> queue = queue & ~round_keys; unrecorded_round = round_number; end_round() }

    /* The final round and the seal. */
    :: d_step {
        is_running && round_keys == 0 && IS_VERIFIED && server[0].is_unlogged_verified && CAN_RESUME ->
        assert((server[0].rows | queue) == rows && has_unlogged_rows);
#ifdef SEAL_WITH_FIRST_LEDGER
        assert(failover_count < MAX_FAILOVERS || ledger_id > 1 || recorded_round == 0)  /* Expected to fail: a ledger can survive failovers. */
#endif
    }
        break

    /* Faults. */
    :: d_step { is_running -> end_run() }
    :: d_step { end_run(); queue = log; unrecorded_round = 0 }
    :: d_step { failover_count < MAX_FAILOVERS -> copy_server(1, 0) }
    :: d_step {
        failover_count < MAX_FAILOVERS ->
        failover_count++; copy_server(2, 0); copy_server(0, 1); copy_server(1, 2); copy_server(2, 3); has_unlogged_rows = false;
        if
        :: REMOVED != FAILOVER_ENDS_RUN -> end_run()
        :: else
        fi
    }
    od
}
