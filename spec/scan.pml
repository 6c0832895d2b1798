/*
 * The copy and the sweep of a table in physical order (internal/data/heapscan).
 *
 * Keys are independent, so the model has one. An update of the key is a deletion of one key and an insertion of another.
 * A write gives the row any value and page, or deletes it. A change of an ancestor gives it to the tenant, or takes it
 * away, and leaves it in its page; links.pml shows that a round then gets its key. Each page is a range, and any number
 * of them is open at once. A segment that a Loader writes commits its rows before its record, so a crash can separate the two.
 *
 * An execution has either the copy or the sweep. The copy must be equal once the log is applied. A sweep starts from such
 * a copy, and must report nothing. After one unlogged write to either cell, which stands for any defect, it must report
 * the key unless the cells are equal.
 */

#define MAX_PAGES 2
#ifndef MAX_WRITES
#define MAX_WRITES 2
#endif
#define MAX_CRASHES 1

/* With -DREMOVED=NAME, the condition of GUARD(NAME, condition) is not checked. */
#define NO_GUARD 0
#define DEFER_ADMITTED 1       /* a round defers a key that an uncommitted load has admitted */
#define OMIT_CLAIMED 2         /* a segment omits a key that a round has claimed */
#define NEW_CLAIMS 3           /* a segment starts without claims */
#define DROP_ONLY_PENDING 4    /* a key is dropped only if its row is in a pending range */
#define DROP_ONLY_ABSENT 5     /* a key is dropped only if the target lacks it */
#define RESUMED_NOT_EMPTY 6    /* a resumed copy does not take the target for empty */
#define READ_FILE_NODE 7       /* a read fails after a rewrite */
#define RECORD_FILE_NODE 8     /* a run ignores the records of another file node */
#define START_AFTER_ROUND 9    /* the sweep's first read follows a complete round */
#define SWEEP_SOURCE 10        /* it reads the source */
#define SWEEP_TARGET 11        /* it reads the target */
#define COMPARE_AFTER_ROUND 12 /* an unmatched row is compared under the snapshots of a complete round */
#define RECORD_AFTER_COMPARE 13 /* the recorded cursor does not pass an unmatched row */
#define SWEEP_SIGNATURE 14     /* a rewrite voids the recorded cursors */
#ifndef REMOVED
#define REMOVED NO_GUARD
#endif
#define GUARD(name, condition) (REMOVED == name || (condition))

/* A value of 0 is no row. */
byte value = 1, page, target_value, target_page;
bool is_owned = true;
#define SOURCE_VALUE (is_owned * value)
/* The key is in the log or in the spool. */
bool is_logged;
/* The heap was rewritten since the run listed it. */
bool is_rewritten;

/* The target's records. A cursor is that of the source at index 0, and that of the target at 1. */
bool is_recorded[MAX_PAGES];
byte recorded_cursor[2];
bool is_reported;

/* The run's memory. */
mtype = { PENDING, OPEN, READ, ADMITTED, LOADED, COPIED, IDLE, TAKEN, LOCATED, CLAIMED, APPLYING };
typedef Range { mtype state = PENDING; byte read_value; bool is_claimed; bool is_present };
Range range[MAX_PAGES];
bool is_target_empty = true, was_claimed;
mtype round = IDLE;
byte round_value, located_page;
byte cursor[2], unmatched_value[2], unmatched_page[2];

byte write_count, crash_count;
bool has_sweep, has_defect, has_rewrite, is_sweeping, is_started;

#define IS_COPIED (range[0].state == COPIED && range[1].state == COPIED)
#define IS_APPLIED (!is_logged && round == IDLE)
#define IS_SWEPT (recorded_cursor[0] == MAX_PAGES && recorded_cursor[1] == MAX_PAGES)

inline choose_page(chosen) { if :: chosen = 0 :: chosen = 1 fi }

inline end_round() { round = IDLE; round_value = 0; located_page = 0 }

active proctype application() {
    atomic {
        if
        :: true
        :: has_sweep = true; target_value = value; is_target_empty = false;
            range[0].state = COPIED; range[1].state = COPIED; is_recorded[0] = true; is_recorded[1] = true
        fi;
        is_started = true
    }
    do
    :: atomic { write_count < MAX_WRITES ->
        write_count++; is_logged = true;
        if
        :: value = write_count + 1; choose_page(page)
        :: value != 0 -> choose_page(page)
        :: value = 0; page = 0
        :: is_owned = !is_owned
        fi }
    :: atomic { !has_rewrite -> has_rewrite = true; is_rewritten = true; choose_page(page) }
    :: atomic { has_sweep && !has_defect && !is_sweeping ->
        has_defect = true;
        if
        :: target_value = 0
        :: target_value = MAX_WRITES + 2; choose_page(target_page)
        :: value = MAX_WRITES + 2; choose_page(page)
        :: value = 0
        fi }
    od
}

active [MAX_PAGES] proctype stream() {
#define RANGE range[_pid - 1]
    do
    :: atomic { is_started && RANGE.state == PENDING -> RANGE.state = OPEN; RANGE.is_claimed = REMOVED == NEW_CLAIMS && was_claimed; is_target_empty = false }
    /* The lookup of the range's keys is optional. */
    :: atomic { (RANGE.state == OPEN || RANGE.state == READ) && target_value != 0 -> RANGE.is_present = true }
    :: atomic { RANGE.state == OPEN && GUARD(READ_FILE_NODE, !is_rewritten) -> RANGE.state = READ; RANGE.read_value = (page == _pid - 1 -> SOURCE_VALUE : 0) }
    :: atomic { RANGE.state == READ ->
        if
        :: RANGE.read_value != 0 && !RANGE.is_present && GUARD(OMIT_CLAIMED, !RANGE.is_claimed) -> RANGE.state = ADMITTED
        :: else -> RANGE.state = LOADED; RANGE.read_value = 0; RANGE.is_claimed = false; RANGE.is_present = false
        fi }
    /* A conflict evicts the target's row, and spools its key. */
    :: atomic { RANGE.state == ADMITTED ->
        is_logged = is_logged || target_value != 0;
        target_value = RANGE.read_value;
        RANGE.state = LOADED; RANGE.read_value = 0; RANGE.is_claimed = false; RANGE.is_present = false }
    :: atomic { RANGE.state == LOADED -> is_recorded[_pid - 1] = true; RANGE.state = COPIED }
    od
}

active proctype rounds() {
    do
    :: atomic { round == IDLE && is_logged -> is_logged = false; round_value = SOURCE_VALUE; round = TAKEN }
    :: atomic { round == TAKEN ->
        if
        :: is_target_empty -> end_round()
        :: IS_COPIED -> round = APPLYING
        :: else -> located_page = (value != 0 -> page : MAX_PAGES); round = LOCATED
        fi }
    :: atomic { round == LOCATED ->
        if
        :: !GUARD(DEFER_ADMITTED, range[0].state != ADMITTED && range[1].state != ADMITTED) -> is_logged = true; end_round()
        :: else ->
            was_claimed = REMOVED == NEW_CLAIMS;
            range[0].is_claimed = range[0].state == OPEN || range[0].state == READ;
            range[1].is_claimed = range[1].state == OPEN || range[1].state == READ;
            round = (located_page < MAX_PAGES && GUARD(DROP_ONLY_PENDING, range[located_page % MAX_PAGES].state == PENDING) -> CLAIMED : APPLYING);
            located_page = 0
        fi }
    :: atomic { round == CLAIMED ->
        if
        :: GUARD(DROP_ONLY_ABSENT, target_value == 0) -> end_round()
        :: else -> round = APPLYING
        fi }
    :: atomic { round == APPLYING -> target_value = round_value; choose_page(target_page); target_page = target_page * (has_sweep && target_value != 0); end_round() }
    od
}

/* read_page reads the next page of one cell, where the row has the value seen, in seen_page. */
inline read_page(cell, seen, seen_page) {
    if
    :: seen == 0 || seen_page != cursor[cell] -> skip
    :: else ->
        if
        :: unmatched_value[1 - cell] == seen -> unmatched_value[1 - cell] = 0; unmatched_page[1 - cell] = 0
        :: else -> unmatched_value[cell] = seen; unmatched_page[cell] = seen_page
        fi
    fi;
    cursor[cell]++
}

/* compare_row finds the key only if the row is still at its position. */
inline compare_row(cell, seen, seen_page) {
    if
    :: seen == unmatched_value[cell] && seen_page == unmatched_page[cell] && SOURCE_VALUE != target_value ->
        is_reported = true; assert(has_defect)
    :: else -> skip
    fi;
    unmatched_value[cell] = 0; unmatched_page[cell] = 0
}

#define CAN_SWEEP (has_sweep && GUARD(READ_FILE_NODE, !is_rewritten))
#define CAN_COMPARE (CAN_SWEEP && GUARD(COMPARE_AFTER_ROUND, IS_APPLIED))
#define CAN_RECORD(cell) (recorded_cursor[cell] < cursor[cell] && GUARD(RECORD_AFTER_COMPARE, unmatched_value[cell] == 0))

active proctype sweep() {
    do
    :: atomic { CAN_SWEEP && !is_sweeping && GUARD(START_AFTER_ROUND, IS_APPLIED) -> is_sweeping = true }
    :: atomic { CAN_SWEEP && is_sweeping && cursor[0] < MAX_PAGES -> read_page(0, (REMOVED != SWEEP_SOURCE) * SOURCE_VALUE, page) }
    :: atomic { CAN_SWEEP && is_sweeping && cursor[1] < MAX_PAGES -> read_page(1, (REMOVED != SWEEP_TARGET) * target_value, target_page) }
    :: atomic { CAN_COMPARE && unmatched_value[0] != 0 -> compare_row(0, SOURCE_VALUE, page) }
    :: atomic { CAN_COMPARE && unmatched_value[1] != 0 -> compare_row(1, target_value, target_page) }
    :: atomic { CAN_RECORD(0) -> recorded_cursor[0] = cursor[0] }
    :: atomic { CAN_RECORD(1) -> recorded_cursor[1] = cursor[1] }
    od
}

inline restore_range(n) {
    is_recorded[n] = is_recorded[n] && (is_complete || GUARD(RECORD_FILE_NODE, !is_rewritten));
    range[n].state = (is_recorded[n] -> COPIED : PENDING); range[n].read_value = 0; range[n].is_claimed = false; range[n].is_present = false
}

inline restore_cursor(cell) {
    recorded_cursor[cell] = (GUARD(SWEEP_SIGNATURE, !is_rewritten) -> recorded_cursor[cell] : 0);
    cursor[cell] = recorded_cursor[cell]; unmatched_value[cell] = 0; unmatched_page[cell] = 0
}

/* A crash or the catalog check ends the run. */
active proctype restarts() {
    bool is_complete;
    do
    :: atomic { is_started && crash_count < MAX_CRASHES || is_rewritten ->
        crash_count = crash_count + !is_rewritten;
        is_logged = is_logged || round != IDLE; end_round();
        is_complete = IS_COPIED;
        restore_range(0); restore_range(1); restore_cursor(0); restore_cursor(1);
        is_target_empty = REMOVED == RESUMED_NOT_EMPTY && !is_recorded[0] && !is_recorded[1];
        is_rewritten = false; is_complete = false }
    od
}

active proctype invariants() {
    do
    :: atomic { IS_COPIED && IS_APPLIED && SOURCE_VALUE != target_value -> assert(has_defect && (is_reported || !IS_SWEPT)) }
    od
}
