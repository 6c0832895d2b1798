/*
 * The round ledger (internal/cell/checkpoint, internal/cell/fence/sql/ledger.sql). It discharges an assumption
 * of cutover.pml, that the final round makes a verified copy complete, for a mover that can drop
 * rounds and spooled keys, and cells that can return to a copy of their disk.
 *
 * Each write inserts a new key. A set of keys is a bit mask. One disk copy exists at a time.
 */

#define MAX_WRITES 2
#define MAX_ROUNDS 2    /* per ledger */
#define MAX_FAULTS 2    /* dropped work and restored disks */
#define MAX_LEDGERS 3

/* With -DREMOVED=NAME, the condition of GUARD(NAME, condition) is not checked. */
#define NO_GUARD 0
#define ROUND_GAP 1             /* the target refuses a round if it lacks the last released one */
#define TARGET_BEHIND 2         /* the target has every round that the source has recorded */
#define RECORD_BEFORE_ADVANCE 3 /* the source records a round before the slot passes its keys */
#define RECORD_WITH_DRAIN 4     /* the source records a round in the commit that deletes its spooled keys */
#define RECORD_BEFORE_OPEN 5    /* a run starts after the source has recorded the rounds of the previous one */
#define SOURCE_MARKER 6         /* the source has the marker that the target has recorded last */
#define SPOOL_COUNT 7           /* the spool has the number of keys that the ledger has counted */
#define SIGNATURE_HAS_ID 8      /* a verification holds only for the ledger under which it was made */
#define VERIFICATION_MARKER 9   /* the target records the marker of a round whose snapshot verifies chunks */
#define TRANSFER_MARKER 10      /* the target records a round's marker in the commits that write its rows */
#define EVICTION_MARKER 11      /* a chunk that evicts a row records a marker which follows the spooled key */
#define LATEST_MARKER 12        /* a round does not replace a later marker by its own */
#ifndef REMOVED
#define REMOVED NO_GUARD
#endif
#define GUARD(name, condition) (REMOVED == name || (condition))
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define COUNT(keys) (((keys) & 1) + (((keys) >> 1) & 1))

/* A marker is known by whether the source has it, and would still have it after a restore. */
#define KEPT 0
#define AFTER_COPY 1
#define LOST 2
#define NEW_MARKER (copied_cell == SOURCE -> AFTER_COPY : KEPT)
mtype = { NEITHER, SOURCE, TARGET };
mtype copied_cell = NEITHER;

/* Index 0 is the live cell, and index 1 the copy of its disk. Index 2 stays empty. */
typedef Source { byte rows; byte log; byte spool; byte spooled_count; byte ledger_id; byte round };
typedef Target { byte rows; byte marker; byte ledger_id; byte round; byte verified_id };
Source source[3];
Target target[3];

/* The reader's memory: the logged keys that it has not settled or spooled, and a round that the source has not recorded. */
byte queue;
byte unrecorded_round;
/* The run's memory. A run ends when a cell restarts. */
bool is_running;
byte released_round, last_round;
/* The round in progress. */
mtype = { IDLE, TAKEN, APPLIED, RECORDED };
mtype stage = IDLE;
byte logged_keys, spooled_keys, marker;

byte write_count, fault_count, ledger_count;

#define IS_VERIFIED (target[0].verified_id != 0 && GUARD(SIGNATURE_HAS_ID, target[0].verified_id == target[0].ledger_id))
#define CELLS_AGREE (source[0].ledger_id == target[0].ledger_id && GUARD(TARGET_BEHIND, target[0].round >= source[0].round) \
    && GUARD(SOURCE_MARKER, target[0].marker != LOST) \
    && GUARD(SPOOL_COUNT, source[0].spooled_count == COUNT(source[0].spool)))
#define ROUND_MARKER (REMOVED == LATEST_MARKER -> marker : MAX(target[0].marker, marker))
#define HAS_NO_GAP GUARD(ROUND_GAP, target[0].round >= released_round)

inline copy_source(to, from) {
    source[to].rows = source[from].rows; source[to].log = source[from].log; source[to].spool = source[from].spool;
    source[to].spooled_count = source[from].spooled_count;
    source[to].ledger_id = source[from].ledger_id; source[to].round = source[from].round
}

inline copy_target(to, from) {
    target[to].rows = target[from].rows; target[to].marker = target[from].marker; target[to].ledger_id = target[from].ledger_id;
    target[to].round = target[from].round; target[to].verified_id = target[from].verified_id
}

inline end_round() { stage = IDLE; logged_keys = 0; spooled_keys = 0; marker = 0 }
inline end_run() { end_round(); is_running = false; released_round = 0; last_round = 0 }
inline restart_reader() { end_run(); queue = source[0].log; unrecorded_round = 0 }
inline record_released_round() { source[0].round = MAX(source[0].round, unrecorded_round); unrecorded_round = 0 }
inline apply_keys(keys) { target[0].rows = (target[0].rows & ~(keys)) | (source[0].rows & (keys)) }

inline settle_round() {
    source[0].spooled_count = source[0].spooled_count - COUNT(source[0].spool & spooled_keys);
    source[0].spool = source[0].spool & ~spooled_keys;
    source[0].round = (spooled_keys != 0 && REMOVED != RECORD_WITH_DRAIN -> last_round : source[0].round);
    queue = queue & ~logged_keys;
    released_round = last_round;
    unrecorded_round = last_round;
    end_round()
}

init {
    do
    /* The application, and the reader. */
    :: d_step {
        write_count < MAX_WRITES ->
        source[0].rows = source[0].rows | 1 << write_count;
        source[0].log = source[0].log | 1 << write_count;
        queue = queue | 1 << write_count;
        write_count++
    }
    :: d_step {
        queue != 0 ->
        source[0].spooled_count = source[0].spooled_count + COUNT(queue & ~source[0].spool);
        source[0].spool = source[0].spool | queue;
        queue = 0
    }
    :: d_step { unrecorded_round != 0 -> record_released_round() }
    :: d_step { GUARD(RECORD_BEFORE_ADVANCE, unrecorded_round == 0) -> source[0].log = queue }

    /* ledger.Open */
    :: d_step {
        !is_running && GUARD(RECORD_BEFORE_OPEN, unrecorded_round == 0) && (ledger_count < MAX_LEDGERS || target[0].ledger_id != 0 && CELLS_AGREE) ->
        if
        :: target[0].ledger_id != 0 && CELLS_AGREE
        :: else ->
            ledger_count++; unrecorded_round = 0;
            source[0].ledger_id = ledger_count; source[0].round = 0; source[0].spooled_count = COUNT(source[0].spool);
            target[0].ledger_id = ledger_count; target[0].round = 0; target[0].marker = 0
        fi;
        is_running = true; released_round = target[0].round; last_round = target[0].round
    }
    /* The verification and its repairs, after a complete round. */
    :: d_step {
        is_running && stage == IDLE && !IS_VERIFIED && queue == 0 && source[0].spool == 0 ->
        target[0].marker = (REMOVED == VERIFICATION_MARKER -> target[0].marker : NEW_MARKER);
        target[0].rows = source[0].rows; target[0].verified_id = target[0].ledger_id
    }

    /* A chunk, whose snapshot follows every marker, evicts a verified row. It counts as a fault, to bound the search. */
    :: d_step {
        is_running && IS_VERIFIED && (target[0].rows & 1) && fault_count < MAX_FAULTS ->
        fault_count++; target[0].rows = target[0].rows & ~1; spooled_keys = spooled_keys & ~1;
        source[0].spooled_count = source[0].spooled_count + COUNT(1 & ~source[0].spool); source[0].spool = source[0].spool | 1;
        target[0].marker = (REMOVED == EVICTION_MARKER -> target[0].marker : NEW_MARKER)
    }

    /* A round. */
    :: d_step {
        is_running && stage == IDLE && last_round < MAX_ROUNDS && (queue | source[0].spool) != 0 ->
        logged_keys = queue; spooled_keys = source[0].spool; last_round++;
        marker = NEW_MARKER; stage = TAKEN
    }
    :: d_step {
        stage == TAKEN ->
        apply_keys(logged_keys | spooled_keys); stage = APPLIED;
        target[0].marker = (REMOVED == TRANSFER_MARKER -> target[0].marker : ROUND_MARKER)
    }
    :: d_step {
        stage == APPLIED ->
        if
        :: HAS_NO_GAP -> target[0].round = last_round; target[0].marker = ROUND_MARKER; stage = RECORDED
        :: else -> end_run()
        fi
    }
    :: d_step { stage == RECORDED -> settle_round() }

    /* The final round, its record and the seal. The tenant is frozen, and a restart of either cell fails them. */
    :: d_step {
        is_running && stage == IDLE && IS_VERIFIED && HAS_NO_GAP && CELLS_AGREE ->
        apply_keys(queue | source[0].spool);
        assert(target[0].rows == source[0].rows);
#ifdef SEAL_AFTER_FAULTS
        assert(fault_count < MAX_FAULTS || ledger_count < 2)    /* Expected to fail: a seal is reachable after a violation. */
#endif
    }
        break

    /* Faults. */
    :: d_step { is_running -> end_run() }
    :: d_step { restart_reader() }
    :: d_step { stage == TAKEN && fault_count < MAX_FAULTS -> fault_count++; settle_round() }
    :: d_step { source[0].spool != 0 && fault_count < MAX_FAULTS -> fault_count++; source[0].spool = source[0].spool & (source[0].spool - 1) }
    :: d_step { fault_count < MAX_FAULTS && copied_cell == NEITHER -> copied_cell = SOURCE; copy_source(1, 0) }
    :: d_step { fault_count < MAX_FAULTS && copied_cell == NEITHER -> copied_cell = TARGET; copy_target(1, 0) }
    :: d_step {
        fault_count < MAX_FAULTS && copied_cell == SOURCE ->
        fault_count++; copied_cell = NEITHER; copy_source(0, 1); copy_source(1, 2); restart_reader();
        target[0].marker = (target[0].marker == KEPT -> KEPT : LOST)
    }
    :: d_step { fault_count < MAX_FAULTS && copied_cell == TARGET -> fault_count++; copied_cell = NEITHER; copy_target(0, 1); copy_target(1, 2); end_run() }
    od
}
