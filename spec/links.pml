/*
 * Links that change during a move. It discharges an assumption of cutover.pml, that the log names every
 * write of the tenant. The fence attributes a write by the links that its transaction sees, which can be outdated at its commit.
 *
 * An edge is the pair of a row's key and its parent or tenant. It ends when the row gets another one, or loses its key.
 * A row's parent has a lower key, and no foreign key protects it. A set of keys or transactions is a bit mask.
 */

#ifndef MAX_KEYS
#define MAX_KEYS 3
#endif
#ifndef MAX_WRITES
#define MAX_WRITES 3
#endif
#define MAX_TRANSACTIONS 2    /* open at once */

/* With -DREMOVED=NAME, the condition of GUARD(NAME, condition) is not checked. The first digit is the part of the rule in docs/replication.md. */
#define NO_GUARD 0
#define LOG_FOR_ANY_WRITER 11   /* the end of an edge is logged even if its writer sees only a neighbour's rows */
#define LOG_DELETIONS 12        /* a deletion ends an edge */
#define LOG_NEW_KEYS 13         /* a new key of the tenant takes over the children that name it */
#define WAIT_FOR_WRITERS 21     /* a key waits for the transactions that were open at its commit */
#define KEEP_NEIGHBOUR_KEYS 22  /* it keeps waiting while it is not the tenant's */
#define LIST_AFTER_WAIT 31      /* a round after the wait lists the subtree */
#define LIST_TARGET_KEYS 32     /* also if the key is the tenant's only on the target */
#define LIST_AT_ONCE 33         /* and so does the round that takes the change, while the target still has the path to the subtree */
#define KEEP_AT_RESTART 34      /* a pending key survives a restart of the mover */
#define FLIP_AFTER_WAITS 41     /* no pending key is the tenant's at the flip */
#define LOG_BELOW_ABSENT 51     /* a write below an absent parent locks and logs */
#define NEW_LEDGER_WAITS 52     /* a new ledger counts as the end of every edge */
#define EXPORT_WAITS 53         /* the first ledger follows the transactions that began before the export */
#ifndef REMOVED
#define REMOVED NO_GUARD
#endif
#define GUARD(name, condition) (REMOVED == name || (condition))

/* A link is a parent's key or one of these. ABSENT is the link of a key without a row, and the owner of the rows below it. */
#define TENANT MAX_KEYS
#define NEIGHBOUR (MAX_KEYS + 1)
#define ABSENT (MAX_KEYS + 2)
#define BIT(index) (1 << (index))
#define HAS(set, index) (((set) >> (index)) & 1)
#define ALL_KEYS (BIT(MAX_KEYS) - 1)
#define LEAF (MAX_KEYS - 1)
#define FOR_EACH(index, count) for (index : 0 .. count - 1)

byte source[MAX_KEYS], target[MAX_KEYS];
byte stale_keys;    /* written on the source since they were last copied */

/* A transaction's uncommitted rows and messages. It holds the tenant's lock if it has logged a row. */
typedef Transaction { byte written_keys; byte logged_rows; byte logged_subtrees; byte ended_edges };
Transaction writers[MAX_TRANSACTIONS];
byte new_link[MAX_KEYS];
byte open_transactions, locked_keys, write_count;

/* The mover's backlog. awaited has the transactions for which each pending key waits. */
byte logged_rows, logged_subtrees, ended_edges, pending_keys, awaited[MAX_KEYS];
mtype = { ACTIVE, STARTING, UNVERIFIED, VERIFIED, SEALED };
mtype phase = ACTIVE;
byte awaited_by_ledger;

/* Temporaries of one step. */
hidden byte key, other, owner, old_owner, subtree, applied_keys, tenant_keys;
byte chosen_key, chosen_link, chosen_transaction;

/* Replaces the link in owner by the tenant that it leads to, for a transaction that has written own_keys. */
inline resolve_owner(own_keys) {
    do
    :: owner < MAX_KEYS -> owner = (HAS(own_keys, owner) -> new_link[owner] : source[owner])
    :: else -> break
    od
}

inline choose_link() {
    if
    :: chosen_link = TENANT
    :: chosen_link = NEIGHBOUR
    :: chosen_link = ABSENT
    :: chosen_key > 0 -> select (chosen_link : 0 .. chosen_key - 1)
    fi
}

#define WRITER writers[chosen_transaction]
#define OLD_LINK (HAS(WRITER.written_keys, chosen_key) -> new_link[chosen_key] : source[chosen_key])
#define IS_LOGGED(link, link_owner) (link_owner == TENANT || link != ABSENT && link_owner == ABSENT && REMOVED != LOG_BELOW_ABSENT)
#define OLD_IS_LOGGED IS_LOGGED(OLD_LINK, old_owner)
#define NEW_IS_LOGGED IS_LOGGED(chosen_link, owner)

/* An insert, update or delete, with the fence's trigger. A sealed cell refuses what an exporting one logs. */
inline write_row() {
    owner = OLD_LINK; resolve_owner(WRITER.written_keys); old_owner = owner;
    owner = chosen_link; resolve_owner(WRITER.written_keys);
    if
    :: HAS(locked_keys & ~WRITER.written_keys, chosen_key) || OLD_LINK == ABSENT && chosen_link == ABSENT ||
        phase == SEALED && (OLD_IS_LOGGED || NEW_IS_LOGGED)
    :: else ->
        if
        :: phase != ACTIVE ->
            WRITER.logged_rows = WRITER.logged_rows | (OLD_IS_LOGGED || NEW_IS_LOGGED) << chosen_key;
            WRITER.logged_subtrees = WRITER.logged_subtrees |
                (chosen_key != LEAF && OLD_LINK == ABSENT && NEW_IS_LOGGED && REMOVED != LOG_NEW_KEYS) << chosen_key;
            WRITER.ended_edges = WRITER.ended_edges | (chosen_key != LEAF && OLD_LINK != ABSENT && OLD_LINK != chosen_link &&
                (REMOVED != LOG_FOR_ANY_WRITER || OLD_IS_LOGGED || NEW_IS_LOGGED) &&
                (REMOVED != LOG_DELETIONS || chosen_link != ABSENT || OLD_IS_LOGGED)) << chosen_key
        :: else
        fi;
        printf("transaction %d gives key %d the link %d\n", chosen_transaction, chosen_key, chosen_link);
        new_link[chosen_key] = chosen_link;
        WRITER.written_keys = WRITER.written_keys | BIT(chosen_key);
        locked_keys = locked_keys | BIT(chosen_key);
        open_transactions = open_transactions | BIT(chosen_transaction);
        write_count++
    fi
}

inline commit_transaction() {
    printf("transaction %d commits\n", chosen_transaction);
    open_transactions = open_transactions & ~BIT(chosen_transaction);
    awaited_by_ledger = awaited_by_ledger & open_transactions;
    FOR_EACH(key, MAX_KEYS) {
        source[key] = (HAS(WRITER.written_keys, key) -> new_link[key] : source[key]);
        new_link[key] = (HAS(WRITER.written_keys, key) -> 0 : new_link[key]);
        awaited[key] = (HAS(WRITER.ended_edges, key) && REMOVED != WAIT_FOR_WRITERS -> open_transactions : awaited[key] & open_transactions)
    }
    stale_keys = stale_keys | WRITER.written_keys;
    locked_keys = locked_keys & ~WRITER.written_keys;
    logged_rows = logged_rows | WRITER.logged_rows;
    logged_subtrees = logged_subtrees | WRITER.logged_subtrees;
    ended_edges = ended_edges | WRITER.ended_edges;
    pending_keys = pending_keys | WRITER.ended_edges;
    WRITER.written_keys = 0; WRITER.logged_rows = 0; WRITER.logged_subtrees = 0; WRITER.ended_edges = 0
}

inline copy_rows(keys) {
    FOR_EACH(key, MAX_KEYS) {
        owner = source[key]; resolve_owner(0);
        target[key] = (HAS(keys, key) -> (owner == TENANT -> source[key] : ABSENT) : target[key])
    }
    stale_keys = stale_keys & ~(keys)
}

/* The keys that are the tenant's on either cell. On the target, that includes an absent parent which one of its rows names. */
inline list_tenant_keys() {
    tenant_keys = 0;
    FOR_EACH(key, MAX_KEYS) {
        owner = source[key]; resolve_owner(0);
        tenant_keys = tenant_keys | (owner == TENANT) << key;
        if
        :: target[key] != ABSENT && REMOVED != LIST_TARGET_KEYS -> tenant_keys = tenant_keys | BIT(key) | BIT(target[key]) & ALL_KEYS
        :: else
        fi
    }
}

inline run_round() {
    printf("round in phase %e\n", phase);
    list_tenant_keys();
    subtree = logged_subtrees;
    FOR_EACH(key, MAX_KEYS) {
        if
        :: HAS(pending_keys, key) ->
            subtree = subtree | (HAS(tenant_keys, key) && (awaited[key] == 0 && REMOVED != LIST_AFTER_WAIT ||
                HAS(ended_edges, key) && REMOVED != LIST_AT_ONCE)) << key;
            if
            :: awaited[key] == 0 || REMOVED == KEEP_NEIGHBOUR_KEYS && !HAS(tenant_keys, key) -> pending_keys = pending_keys & ~BIT(key); awaited[key] = 0
            :: else
            fi
        :: else
        fi
    }
    applied_keys = logged_rows;
    FOR_EACH(key, MAX_KEYS) {
        other = (HAS(subtree & ALL_KEYS, source[key]) || HAS(subtree & ALL_KEYS, target[key])) << key;
        subtree = subtree | other; applied_keys = applied_keys | other
    }
    copy_rows(applied_keys);
    logged_rows = 0; logged_subtrees = 0; ended_edges = 0
}

inline drop_backlog() {
    printf("new ledger\n");
    logged_rows = 0; logged_subtrees = 0; ended_edges = 0; pending_keys = 0;
    FOR_EACH(key, MAX_KEYS) { awaited[key] = 0 }
}

/* The owner has exactly the tenant's rows of the source, also after the writes that the freeze did not wait for. */
inline check_copy() {
    FOR_EACH(key, MAX_KEYS) {
        owner = source[key]; resolve_owner(0);
        assert(phase != SEALED || (owner == TENANT -> target[key] == source[key] && !HAS(stale_keys, key) : target[key] == ABSENT))
    }
}

#define CLEAR_CHOICES chosen_key = 0; chosen_link = 0; chosen_transaction = 0

init {
    atomic {
        FOR_EACH(chosen_key, MAX_KEYS) { choose_link(); source[chosen_key] = chosen_link; target[chosen_key] = ABSENT; printf("key %d has the link %d\n", chosen_key, chosen_link) }
        CLEAR_CHOICES
    }
    do
    /* The application. */
    :: atomic {
        write_count < MAX_WRITES ->
        select (chosen_transaction : 0 .. MAX_TRANSACTIONS - 1); select (chosen_key : 0 .. MAX_KEYS - 1); choose_link();
        d_step { write_row(); CLEAR_CHOICES }
    }
    :: atomic {
        open_transactions != 0 ->
        select (chosen_transaction : 0 .. MAX_TRANSACTIONS - 1);
        d_step { commit_transaction(); check_copy(); CLEAR_CHOICES }
    }

    /* The export begins. The first ledger, or one that follows a gap in the log, is verified after its wait. */
    :: d_step { phase == ACTIVE -> phase = STARTING; awaited_by_ledger = open_transactions }
    :: d_step {
        phase == STARTING && GUARD(EXPORT_WAITS, awaited_by_ledger == 0) || phase == VERIFIED ->
        phase = UNVERIFIED; awaited_by_ledger = open_transactions; drop_backlog(); skip
    }
    :: d_step { phase == UNVERIFIED && GUARD(NEW_LEDGER_WAITS, awaited_by_ledger == 0) -> phase = VERIFIED; awaited_by_ledger = 0; printf("verification\n"); copy_rows(ALL_KEYS) }

    :: d_step { phase == UNVERIFIED || phase == VERIFIED -> run_round() }
    /* A restarted mover waits again. */
    :: d_step {
        phase == VERIFIED && logged_rows == 0 ->
        pending_keys = (REMOVED == KEEP_AT_RESTART -> 0 : pending_keys);
        FOR_EACH(key, MAX_KEYS) { awaited[key] = (HAS(pending_keys, key) -> open_transactions : 0) }
        skip
    }

    /* The freeze, the final round and the seal. */
    :: d_step {
        phase == VERIFIED && writers[0].logged_rows == 0 && writers[1].logged_rows == 0 ->
        run_round();
        phase = (GUARD(FLIP_AFTER_WAITS, (pending_keys & tenant_keys) == 0) -> SEALED : VERIFIED);
#ifdef FLIP_WITH_PENDING_KEY
        assert(phase != SEALED || pending_keys == 0);    /* Expected to fail: a neighbour's key does not delay the flip. */
#endif
        check_copy(); skip
    }
    od
}
