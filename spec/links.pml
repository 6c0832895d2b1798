/*
 * Links that change during a move. It discharges an assumption of cutover.pml, that the log names every
 * write of the tenant. The fence attributes a write by the links that its transaction sees, which can be outdated at its commit.
 *
 * An edge is the pair of a row's key and its parent or tenant. It ends when the row gets another one, or loses its key.
 * A row's parent has a lower key. A set of keys or transactions is a bit mask.
 *
 * -DFOREIGN_KEYS=N   the links to the rows with these keys have a foreign key with ON DELETE CASCADE.
 * -DFALLBACK_KEYS=N  the rows with these keys have a later any_of alternative, and any row can have no tenant.
 * -DEVICTIONS        a round can remove a stale row from the target, because another row has its unique value.
 * -DPARTIAL_ROUNDS   the mover can crash after some of a round's transfers.
 * -DCHUNKS           a chunk reads the last key, checks its parent and commits, concurrently with the rounds.
 * -DREADY            the move is verified at the start, and the log has no gap. This permits more writes.
 * -DCHAIN            so does this: at the start, each row is the parent of the next.
 */

#ifndef MAX_KEYS
#define MAX_KEYS 3
#endif
#ifndef MAX_WRITES
#define MAX_WRITES 3
#endif
#define MAX_TRANSACTIONS 2    /* open at once */
#ifndef FOREIGN_KEYS
#define FOREIGN_KEYS 0
#endif
#ifndef FALLBACK_KEYS
#define FALLBACK_KEYS 0
#endif

/* With -DREMOVED=NAME, the condition of GUARD(NAME, condition) is not checked. The first digit is the part of the rule in the documentation. */
#define NO_GUARD 0
#define LOG_FOR_ANY_WRITER 11      /* the end of an edge is logged even if its writer sees only a neighbour's rows */
#define LOG_DELETIONS 12           /* a deletion without a foreign key ends an edge */
#define LOG_NEW_KEYS 13            /* a new key of the tenant takes over the children that name it */
#define LOG_FALLBACK_DELETIONS 14  /* a deletion ends an edge despite a foreign key if a descendant can fall back */
#define LOG_FALLBACK_KEYS 15       /* a neighbour's new key takes children that had fallen back */
#define WAIT_FOR_WRITERS 21        /* a key waits for the transactions that were open at its commit */
#define KEEP_NEIGHBOUR_KEYS 22     /* it keeps waiting while it is not the tenant's */
#define LIST_AFTER_WAIT 31         /* a round after the wait lists the subtree */
#define LIST_TARGET_KEYS 32        /* also if the key is the tenant's only on the target */
#define LIST_FALLBACK_KEYS 33      /* or on neither cell, if a descendant can fall back */
#define KEEP_AT_RESTART 34         /* a pending key survives a restart of the mover */
#define FLIP_AFTER_WAITS 41        /* no pending key is the tenant's at the flip */
#define WAIT_FOR_FALLBACKS 42      /* a key counts as the tenant's if a descendant has fallen back to it */
#define LOG_BELOW_ABSENT 51        /* a write below an absent parent locks and logs */
#define LOG_FALLEN_BACK 52         /* also if the row has fallen back to a neighbour */
#define LOG_POSSIBLE_FALLBACK 53   /* so does the write of a row that can fall back to the tenant */
#define LOG_ENFORCED_FALLBACK 54   /* also under a foreign key, since the parent can lose its tenant */
#define NEW_LEDGER_WAITS 55        /* a new ledger counts as the end of every edge */
#define EXPORT_WAITS 56            /* the first ledger follows the transactions that began before the export */
#define LIST_BELOW_DELETED 61      /* the target's rows below a parent that a transfer deletes are copied again */
#define LIST_BELOW_REPLACED 62     /* also if the transfer inserts its key with another edge */
#define LIST_BELOW_EVICTED 63      /* also if the parent is evicted */
#define LIST_BELOW_ABSENT 64       /* also if a transfer writes a child, and its parent is still absent after the round */
#define LIST_AFTER_CHUNKS 65       /* a removed edge is listed after the chunks that can have seen it */
#define KEEP_UNTIL_APPLIED 66      /* its record is deleted only after the round that copies those rows */
#define LIST_BEFORE_ROUND 67       /* the records of an incomplete round are read before the next one */
#ifndef REMOVED
#define REMOVED NO_GUARD
#endif
#define GUARD(name, condition) (REMOVED == name || (condition))

/* A row is a link and a fallback. A link is a parent's key or one of these. ABSENT is the link of a key without a row. */
#define TENANT MAX_KEYS
#define NEIGHBOUR (MAX_KEYS + 1)
#define NOBODY (MAX_KEYS + 2)
#define ABSENT (MAX_KEYS + 3)
#define LINK(row) ((row) & 7)
#define FALLBACK(row) ((row) >> 3)    /* TENANT, NEIGHBOUR or 0 */
#define BIT(index) (1 << (index))
#define HAS(set, index) (((set) >> (index)) & 1)
#define ALL_KEYS (BIT(MAX_KEYS) - 1)
#define PARENT(row) (BIT(LINK(row)) & ALL_KEYS)
#define LEAF (MAX_KEYS - 1)
#define HAS_FALLBACK_DESCENDANTS(key) ((FALLBACK_KEYS >> ((key) + 1)) != 0)
#define FOR_EACH(index, count) for (index : 0 .. count - 1)

byte source[MAX_KEYS], target[MAX_KEYS];
byte stale_keys;    /* written on the source since they were last copied */

/* A transaction's uncommitted rows and messages. Its deleted_keys conflict with the referenced_keys of another's foreign key checks. */
typedef Transaction { byte written_keys; byte deleted_keys; byte referenced_keys; byte logged_rows; byte logged_subtrees; byte ended_edges };
Transaction writers[MAX_TRANSACTIONS];
byte new_rows[MAX_KEYS];
byte open_transactions, lock_holders, write_count;

/* The mover's backlog. awaited has the transactions for which each pending key waits. */
byte logged_rows, logged_subtrees, pending_keys, new_keys, listed_keys, fallen_back_keys, awaited[MAX_KEYS];
/* The target's records of the parents whose children must be listed, and the last listing of those. */
byte removed_parents, tentative_parents, listed_parents, listed_children;
mtype = { ACTIVE, STARTING, UNVERIFIED, VERIFIED, SEALED, DIVERGED, PENDING, READ, CHECKED, COPIED };
mtype phase = ACTIVE, chunk_state = COPIED;
byte awaited_by_ledger, chunk_row;
bool needs_round;

/* Temporaries of one step. rows is the input of resolve_owners, and the other arrays its output. */
hidden byte key, other, rows[MAX_KEYS], owners[MAX_KEYS], is_dangling[MAX_KEYS], tenant_keys;
hidden byte old_row, old_owner, is_logged, is_refused, cascaded_keys, locked_keys, subtree, applied_keys, target_keys, previous_keys, blocking_keys;
byte chosen_key, chosen_row, chosen_transaction, chosen_keys;

inline resolve_owners() {
    tenant_keys = 0;
    FOR_EACH(key, MAX_KEYS) {
        other = LINK(rows[key]);
        is_dangling[key] = (other < MAX_KEYS -> (rows[other] == ABSENT || is_dangling[other]) : 0);
        owners[key] = (other < MAX_KEYS -> owners[other] : (other == ABSENT -> NOBODY : other));
        owners[key] = (owners[key] == NOBODY && FALLBACK(rows[key]) != 0 -> FALLBACK(rows[key]) : owners[key]);
        tenant_keys = tenant_keys | (owners[key] == TENANT) << key
    }
}

/* Resolves the source's rows for a transaction that has written own_keys. */
inline resolve_source(own_keys) {
    FOR_EACH(key, MAX_KEYS) { rows[key] = (HAS(own_keys, key) -> new_rows[key] : source[key]) }
    resolve_owners()
}

inline choose_row() {
    if
    :: chosen_row = TENANT
    :: chosen_row = NEIGHBOUR
    :: chosen_row = ABSENT
    :: HAS_FALLBACK_DESCENDANTS(chosen_key) -> chosen_row = NOBODY
    :: chosen_key > 0 ->
        select (chosen_row : 0 .. chosen_key - 1);
        if
        :: skip
        :: HAS(FALLBACK_KEYS, chosen_key) -> chosen_row = chosen_row | TENANT << 3
        :: HAS(FALLBACK_KEYS, chosen_key) -> chosen_row = chosen_row | NEIGHBOUR << 3
        fi
    fi
}

#define WRITER writers[chosen_transaction]
#define OTHER_WRITER writers[1 - chosen_transaction]
#define IS_UNKNOWN(key) (is_dangling[key] && (owners[key] == NOBODY -> REMOVED != LOG_BELOW_ABSENT : REMOVED != LOG_FALLEN_BACK) || \
    FALLBACK(rows[key]) == TENANT && REMOVED != LOG_POSSIBLE_FALLBACK && (FOREIGN_KEYS != ALL_KEYS >> 1 || REMOVED != LOG_ENFORCED_FALLBACK))
#define ENDS_EDGE(key, new_row) (key != LEAF && (new_row != ABSENT || \
    (HAS(FOREIGN_KEYS, key) -> HAS_FALLBACK_DESCENDANTS(key) && REMOVED != LOG_FALLBACK_DELETIONS : (REMOVED != LOG_DELETIONS || is_logged))))

/* An insert, update or delete, with the fence's trigger. A sealed cell refuses the tenant's rows, and those without a tenant below an absent parent. */
inline write_row() {
    resolve_source(WRITER.written_keys);
    old_row = rows[chosen_key];
    is_logged = owners[chosen_key] == TENANT || IS_UNKNOWN(chosen_key);
    is_refused = owners[chosen_key] == TENANT;
    cascaded_keys = (chosen_row == ABSENT) << chosen_key;
    FOR_EACH(key, MAX_KEYS) { cascaded_keys = cascaded_keys | ((cascaded_keys & FOREIGN_KEYS & PARENT(rows[key])) != 0) << key }
    rows[chosen_key] = chosen_row;
    resolve_owners();
    is_logged = is_logged || owners[chosen_key] == TENANT || IS_UNKNOWN(chosen_key);
    is_refused = is_refused || owners[chosen_key] == TENANT || is_dangling[chosen_key] && owners[chosen_key] == NOBODY && REMOVED != LOG_BELOW_ABSENT;
    locked_keys = OTHER_WRITER.written_keys & (cascaded_keys | BIT(chosen_key)) | OTHER_WRITER.referenced_keys & cascaded_keys;
    other = LINK(chosen_row);
    if
    :: locked_keys != 0 || old_row == ABSENT && chosen_row == ABSENT || phase == SEALED && is_refused ||
        (FOREIGN_KEYS & PARENT(chosen_row)) != 0 && (rows[other] == ABSENT || HAS(OTHER_WRITER.deleted_keys, other))
    :: else ->
        printf("transaction %d gives key %d the link %d and the fallback %d\n", chosen_transaction, chosen_key, LINK(chosen_row), FALLBACK(chosen_row));
        if
        :: phase != ACTIVE ->
            lock_holders = lock_holders | is_logged << chosen_transaction;
            WRITER.logged_rows = WRITER.logged_rows | is_logged << chosen_key;
            WRITER.logged_subtrees = WRITER.logged_subtrees | (!HAS(FOREIGN_KEYS, chosen_key) && chosen_key != LEAF && old_row == ABSENT &&
                (is_logged && REMOVED != LOG_NEW_KEYS || HAS_FALLBACK_DESCENDANTS(chosen_key) && REMOVED != LOG_FALLBACK_KEYS)) << chosen_key;
            WRITER.ended_edges = WRITER.ended_edges | (old_row != ABSENT && old_row != chosen_row && ENDS_EDGE(chosen_key, chosen_row) &&
                (REMOVED != LOG_FOR_ANY_WRITER || is_logged)) << chosen_key;
            /* The trigger of a cascaded deletion sees no ancestor. It logs the row unless that falls back to a neighbour. */
            FOR_EACH(key, MAX_KEYS) {
                other = HAS(cascaded_keys, key) && key != chosen_key;
                lock_holders = lock_holders | (other && FALLBACK(rows[key]) == TENANT) << chosen_transaction;
                WRITER.logged_rows = WRITER.logged_rows | (other && FALLBACK(rows[key]) != NEIGHBOUR) << key;
                WRITER.ended_edges = WRITER.ended_edges | (other && ENDS_EDGE(key, ABSENT)) << key
            }
        :: else
        fi;
        FOR_EACH(key, MAX_KEYS) { new_rows[key] = (HAS(cascaded_keys, key) -> ABSENT : new_rows[key]) }
        new_rows[chosen_key] = chosen_row;
        WRITER.written_keys = WRITER.written_keys | BIT(chosen_key) | cascaded_keys;
        WRITER.deleted_keys = WRITER.deleted_keys | cascaded_keys & FOREIGN_KEYS;
        WRITER.referenced_keys = WRITER.referenced_keys | FOREIGN_KEYS & PARENT(chosen_row);
        open_transactions = open_transactions | BIT(chosen_transaction);
        write_count++
    fi
}

inline commit_transaction() {
    printf("transaction %d commits\n", chosen_transaction);
    open_transactions = open_transactions & ~BIT(chosen_transaction);
    lock_holders = lock_holders & open_transactions;
    awaited_by_ledger = awaited_by_ledger & open_transactions;
    FOR_EACH(key, MAX_KEYS) {
        source[key] = (HAS(WRITER.written_keys, key) -> new_rows[key] : source[key]);
        new_rows[key] = (HAS(WRITER.written_keys, key) -> 0 : new_rows[key]);
        awaited[key] = (HAS(WRITER.ended_edges, key) && REMOVED != WAIT_FOR_WRITERS -> open_transactions : awaited[key] & open_transactions)
    }
    /* A neighbour's write that can make other rows fall back, or take those that had, is equivalent to one that follows the move. */
    FOR_EACH(key, LEAF) { phase = (phase == SEALED && HAS(WRITER.ended_edges | WRITER.logged_subtrees, key) && HAS_FALLBACK_DESCENDANTS(key) -> DIVERGED : phase) }
    stale_keys = stale_keys | WRITER.written_keys;
    logged_rows = logged_rows | WRITER.logged_rows;
    logged_subtrees = logged_subtrees | WRITER.logged_subtrees;
    pending_keys = pending_keys | WRITER.ended_edges;
    new_keys = new_keys | WRITER.ended_edges;
    listed_keys = listed_keys & ~WRITER.ended_edges;
    WRITER.written_keys = 0; WRITER.deleted_keys = 0; WRITER.referenced_keys = 0; WRITER.logged_rows = 0; WRITER.logged_subtrees = 0; WRITER.ended_edges = 0
}

/* The transfers of keys. It requires resolve_source. */
inline copy_rows(keys) {
    FOR_EACH(key, MAX_KEYS) {
        old_row = target[key];
        target[key] = (HAS(keys, key) -> (HAS(tenant_keys, key) -> source[key] : ABSENT) : old_row);
        removed_parents = removed_parents | (key != LEAF && old_row != ABSENT && old_row != target[key] &&
            REMOVED != (target[key] == ABSENT -> LIST_BELOW_DELETED : LIST_BELOW_REPLACED)) << key;
        other = LINK(target[key]);
        tentative_parents = tentative_parents | (HAS(keys, key) && other < MAX_KEYS && HAS(tenant_keys, other) && target[other] == ABSENT && REMOVED != LIST_BELOW_ABSENT) << other
    }
    stale_keys = stale_keys & ~(keys)
}

/* Sets subtree to the descendants of its keys on the target, and on the source if includes_source. */
inline list_descendants(includes_source) {
    previous_keys = subtree; subtree = 0;
    FOR_EACH(key, MAX_KEYS) {
        subtree = subtree | (((previous_keys | subtree) & ((includes_source -> PARENT(source[key]) : 0) | PARENT(target[key]))) != 0) << key
    }
}

/* Sets applied_keys, and blocking_keys to the pending keys that prevent a flip. */
inline plan_round(is_final) {
    resolve_source(0);
    /* The keys that are the tenant's on the target include an absent parent which one of its rows names. */
    target_keys = 0;
    FOR_EACH(key, MAX_KEYS) { target_keys = target_keys | (target[key] != ABSENT && REMOVED != LIST_TARGET_KEYS -> BIT(key) | PARENT(target[key]) : 0) }
    applied_keys = logged_subtrees; blocking_keys = 0;
    FOR_EACH(old_owner, LEAF) {
        if
        :: HAS(pending_keys, old_owner) ->
            subtree = BIT(old_owner); list_descendants(true);
            fallen_back_keys = fallen_back_keys | (HAS(new_keys & ~tenant_keys, old_owner) && HAS_FALLBACK_DESCENDANTS(old_owner) &&
                (subtree & tenant_keys) != 0 && REMOVED != WAIT_FOR_FALLBACKS) << old_owner;
            is_logged = (HAS(tenant_keys | target_keys, old_owner) || HAS_FALLBACK_DESCENDANTS(old_owner) && REMOVED != LIST_FALLBACK_KEYS) &&
                (!HAS(listed_keys, old_owner) || (is_final || awaited[old_owner] == 0) && REMOVED != LIST_AFTER_WAIT);
            applied_keys = applied_keys | is_logged << old_owner;
            listed_keys = listed_keys | (is_logged && !is_final) << old_owner;
            blocking_keys = blocking_keys | (awaited[old_owner] != 0 && HAS(tenant_keys | fallen_back_keys, old_owner)) << old_owner
        :: else
        fi
    }
    new_keys = 0;
    subtree = applied_keys; list_descendants(true);
    applied_keys = subtree | logged_rows | listed_children
}

/* A tentative record is confirmed if its key is still absent. */
inline list_children_of_records() {
    FOR_EACH(key, MAX_KEYS) { removed_parents = removed_parents | (HAS(tentative_parents, key) && target[key] == ABSENT) << key }
    removed_parents = removed_parents | listed_parents; tentative_parents = 0;
    listed_parents = (GUARD(LIST_AFTER_CHUNKS, chunk_state == COPIED) -> removed_parents : 0);
    removed_parents = removed_parents & ~listed_parents;
    subtree = listed_parents; list_descendants(false);
    listed_children = subtree;
    listed_parents = (subtree == 0 -> 0 : listed_parents)    /* This only merges equivalent states. */
}

/* The round drops the key of a chunk that has not started, and defers that of a chunk in flight. It evicts chosen_keys. */
inline run_round() {
    printf("round in phase %e, which evicts the set %d\n", phase, chosen_keys);
    plan_round(false);
    logged_rows = (chunk_state == READ || chunk_state == CHECKED -> applied_keys & BIT(LEAF) : 0);
    applied_keys = applied_keys & ~((chunk_state != COPIED) << LEAF);
    listed_parents = 0;
    copy_rows(applied_keys);
    FOR_EACH(key, LEAF) {
        if
        :: HAS(chosen_keys & stale_keys, key) && target[key] != ABSENT ->
            target[key] = ABSENT;
            removed_parents = removed_parents | (REMOVED != LIST_BELOW_EVICTED) << key;
            logged_rows = logged_rows | tenant_keys & BIT(key)
        :: else
        fi;
        if
        :: awaited[key] == 0 || REMOVED == KEEP_NEIGHBOUR_KEYS && !HAS(tenant_keys | target_keys, key) -> pending_keys = pending_keys & ~BIT(key); awaited[key] = 0
        :: else
        fi
    }
    listed_keys = listed_keys & pending_keys; fallen_back_keys = fallen_back_keys & pending_keys; logged_subtrees = 0;
    list_children_of_records();
    needs_round = false
}

/* A restarted mover waits again, and reads the target's records again. */
inline restart_mover() {
    printf("restart\n");
    pending_keys = (REMOVED == KEEP_AT_RESTART -> 0 : pending_keys);
    FOR_EACH(key, MAX_KEYS) { awaited[key] = (HAS(pending_keys, key) -> open_transactions : 0) }
    new_keys = pending_keys; listed_keys = 0; fallen_back_keys = 0;
    removed_parents = removed_parents | (REMOVED == KEEP_UNTIL_APPLIED -> 0 : listed_parents); listed_parents = 0; listed_children = 0;
    if
    :: REMOVED != LIST_BEFORE_ROUND -> list_children_of_records()
    :: else
    fi;
    needs_round = true
}

/* Compares parents before their children, and repairs them. It does not see a row that resolves to no tenant on the target. */
inline verify_copy() {
    printf("verification\n");
    FOR_EACH(old_owner, MAX_KEYS) {
        FOR_EACH(key, MAX_KEYS) { rows[key] = target[key] }
        resolve_owners(); target_keys = tenant_keys;
        resolve_source(0);
        applied_keys = (target_keys | tenant_keys) & BIT(old_owner);
        copy_rows(applied_keys)
    }
    list_children_of_records()
}

/* The owner has exactly the tenant's rows of the source, also after the writes that the freeze did not wait for. */
inline check_copy() {
    resolve_source(0);
    FOR_EACH(key, MAX_KEYS) {
        assert(phase != SEALED || (HAS(tenant_keys, key) -> target[key] == source[key] && !HAS(stale_keys, key) : target[key] == ABSENT))
    }
}

/* Clears what no later step reads, so that equivalent states are equal. */
inline normalize_state() {
    chosen_key = 0; chosen_row = 0; chosen_transaction = 0; chosen_keys = 0;
    FOR_EACH(key, MAX_KEYS) { stale_keys = stale_keys & ~((target[key] == ABSENT && (key != LEAF || chunk_state == COPIED)) << key) }
#ifdef FLIP_WITH_PENDING_KEY
    assert(phase != SEALED || pending_keys == 0);    /* Expected to fail: a neighbour's key does not delay the flip. */
#endif
    if
    :: phase == SEALED || phase == DIVERGED ->
        logged_rows = 0; logged_subtrees = 0; pending_keys = 0; new_keys = 0; listed_keys = 0; fallen_back_keys = 0;
        removed_parents = 0; tentative_parents = 0; listed_parents = 0; listed_children = 0;
        FOR_EACH(key, MAX_KEYS) { awaited[key] = 0 }
    :: else
    fi;
    skip
}

#define IS_REPLICATING (phase == UNVERIFIED || phase == VERIFIED)

init {
    atomic {
        FOR_EACH(chosen_key, MAX_KEYS) {
            choose_row();
#ifdef CHAIN
            chosen_row = (chosen_key > 0 -> chosen_key - 1 | FALLBACK(chosen_row) << 3 : (chosen_row == ABSENT -> TENANT : chosen_row));
#endif
            source[chosen_key] = ((FOREIGN_KEYS & PARENT(chosen_row)) != 0 && source[LINK(chosen_row)] == ABSENT -> ABSENT : chosen_row);
            target[chosen_key] = ABSENT;
            printf("key %d has the link %d and the fallback %d\n", chosen_key, LINK(source[chosen_key]), FALLBACK(source[chosen_key]))
        }
        d_step {
#ifdef READY
            phase = VERIFIED; verify_copy();
#endif
#ifdef CHUNKS
            phase = UNVERIFIED; chunk_state = PENDING; resolve_source(0); copy_rows(ALL_KEYS & ~BIT(LEAF));
#endif
            normalize_state()
        }
    }
    do
    /* The application. */
    :: atomic {
        write_count < MAX_WRITES && phase != DIVERGED ->
        select (chosen_transaction : 0 .. MAX_TRANSACTIONS - 1); select (chosen_key : 0 .. MAX_KEYS - 1); choose_row();
        chosen_transaction = (open_transactions == 0 -> 0 : chosen_transaction);
        d_step { write_row(); normalize_state() }
    }
    :: atomic {
        open_transactions != 0 && phase != DIVERGED ->
        select (chosen_transaction : 0 .. MAX_TRANSACTIONS - 1);
        d_step { commit_transaction(); check_copy(); normalize_state() }
    }

#if !defined(READY) && !defined(CHUNKS)
    /* The export begins. The first ledger, or one that follows a gap in the log, is verified after its wait. */
    :: d_step { phase == ACTIVE -> phase = STARTING; awaited_by_ledger = open_transactions }
    :: d_step {
        phase == STARTING && GUARD(EXPORT_WAITS, awaited_by_ledger == 0) || phase == VERIFIED ->
        printf("new ledger\n");
        phase = UNVERIFIED; awaited_by_ledger = open_transactions; logged_rows = 0; logged_subtrees = 0; pending_keys = 0;
        restart_mover()
    }
#endif
    /* Verification uses the snapshot of a round. */
    :: d_step {
        phase == UNVERIFIED && chunk_state == COPIED && GUARD(NEW_LEDGER_WAITS, awaited_by_ledger == 0) ->
        phase = VERIFIED; awaited_by_ledger = 0; run_round(); verify_copy(); needs_round = true; normalize_state()
    }

#ifdef CHUNKS
    :: d_step {
        chunk_state == PENDING -> chunk_state = READ; resolve_source(0);
        chunk_row = (HAS(tenant_keys, LEAF) -> source[LEAF] : ABSENT); stale_keys = stale_keys & ~BIT(LEAF); printf("the chunk reads\n")
    }
    :: d_step {
        chunk_state == READ -> chunk_state = CHECKED; printf("the chunk checks its parent\n");
        chunk_row = chunk_row | (LINK(chunk_row) < MAX_KEYS && target[LINK(chunk_row)] == ABSENT && REMOVED != LIST_BELOW_ABSENT) << 7
    }
    :: d_step {
        chunk_state == CHECKED -> chunk_state = COPIED; printf("the chunk commits\n");
        target[LEAF] = chunk_row & 127; tentative_parents = tentative_parents | (HAS(chunk_row, 7) -> PARENT(chunk_row) : 0); chunk_row = 0
    }
#endif

    :: atomic {
        IS_REPLICATING ->
#ifdef EVICTIONS
        select (chosen_keys : 0 .. ALL_KEYS >> 1);
#endif
        d_step { run_round(); normalize_state() }
    }
    :: atomic {
        phase == VERIFIED ->
#ifdef PARTIAL_ROUNDS
        select (chosen_keys : 0 .. ALL_KEYS);
#endif
        d_step { printf("a round applies only the set %d\n", chosen_keys); plan_round(false); applied_keys = applied_keys & chosen_keys; copy_rows(applied_keys); restart_mover(); normalize_state() }
    }

    /* The freeze, the final round and the seal. A final round settles nothing, and lists no record. */
    :: d_step {
        phase == VERIFIED && !needs_round && lock_holders == 0 ->
        printf("final round\n");
        plan_round(true); copy_rows(applied_keys);
        phase = (GUARD(FLIP_AFTER_WAITS, blocking_keys == 0) -> SEALED : VERIFIED);
        check_copy(); normalize_state()
    }
    od
}
