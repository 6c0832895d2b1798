/* Key zones, for one key of one parent table with a unique index. README.md describes the model. */

/* The guards. The test removes each with -DREMOVED=NAME. */
#define GENERATION_AFTER_LOCK 1 /* A writer reads the generation again once it has the zone's lock. */
#define ADVANCE_GENERATION 2 /* A claim of a key in a zone of the current generation advances the generation. */
#define WAIT_FOR_ZONE_LOCK 3 /* The claim of an absent parent waits for the holders of the zone's lock. */
#define RESPECT_PROPOSED_ZONE 4 /* A claim treats a proposed zone like an open one. */
#define WAIT_FOR_CLAIMERS 5 /* A zone opens only after the transactions that had begun to claim at its proposal. */
#define CHECK_CLAIMS 6 /* A zone with a claimed key does not open. */
#define KEEP_LOCKED_ZONE 7 /* The record of an old zone stays while its lock has a holder. */
#define KEEP_CURRENT_ZONE 8 /* The record of the current generation stays. */

#ifndef REMOVED
#define REMOVED 0
#endif
#define HAS(guard) (REMOVED != guard)

#ifndef MAX_GENERATION
#define MAX_GENERATION 4
#endif

mtype = { zone_proposed, zone_open, zone_contested, absent, uncommitted, committed, deleting };

/* The sequence, and the committed records by generation. 0 is no record. */
byte generation = 1;
mtype zone[MAX_GENERATION + 1];
/* The generations that any version of the predicate has had. A writer can have the plan of each. */
bool was_published[MAX_GENERATION + 1];

/* The two rows that can have the key, and its claim. */
mtype tenant_row = absent, neighbour_row = absent, claim = absent;

/* locked_generation is the zone lock that the writer holds. is_reserved is the reservation outside a zone. */
byte locked_generation;
bool is_reserved, is_claiming, is_earlier_claimer;

active proctype write_parent() {
    byte read_generation;
    do
    :: atomic { tenant_row == absent -> neighbour_row = uncommitted } /* The unique index waits for an uncommitted change. */
        read_generation = generation;
        if
        :: was_published[read_generation] ->
            locked_generation = read_generation;
            if
            :: !HAS(GENERATION_AFTER_LOCK) || generation == read_generation ->
#ifdef SKIP_RESERVATION
                assert(false);
#endif
                goto commit
            :: else
            fi
        :: skip /* The plan is outdated, or the lock is not free. */
        fi;
        atomic {
            claim != uncommitted;
            if
            :: claim == committed -> goto finish
            :: else -> is_reserved = true
            fi
        }
commit:
        if
        :: neighbour_row = committed; atomic { locked_generation = 0; is_reserved = false } /* Later the row is deleted. */
        :: skip
        fi;
finish:
        atomic { neighbour_row = absent; locked_generation = 0; is_reserved = false; read_generation = 0 }
    od
}

active proctype run_mover() {
    bool is_deletion, is_found[MAX_GENERATION + 1];
    byte index;
    do
    :: atomic { tenant_row == absent && neighbour_row == absent -> tenant_row = committed }
    :: atomic { claim == committed -> claim = absent } /* No imported row names the key any more. */
    :: atomic {
            claim == absent;
            is_deletion = (tenant_row == committed);
            if :: is_deletion -> tenant_row = deleting :: else fi
        }
        is_claiming = true;
        d_step {
            for (index : 1 .. MAX_GENERATION) {
                is_found[index] = (zone[index] == zone_open || HAS(RESPECT_PROPOSED_ZONE) && zone[index] == zone_proposed)
            }
        }
        for (index : 1 .. MAX_GENERATION) {
            if
            :: is_found[index] ->
                if
                :: HAS(ADVANCE_GENERATION) && generation == index -> atomic { generation < MAX_GENERATION -> generation++ }
                :: else
                fi;
                is_deletion || !HAS(WAIT_FOR_ZONE_LOCK) || locked_generation != index;
                is_found[index] = false
            :: else
            fi
        }
        atomic { !is_reserved -> claim = uncommitted }
        /* Only the claim of an absent parent searches for a collision. A mover that stops rolls back, but the sequence does not. */
        if
        :: is_deletion || neighbour_row != committed ->
            atomic { claim = committed; tenant_row = absent; is_claiming = false; is_earlier_claimer = false }
        :: atomic { claim = absent; tenant_row = (is_deletion -> committed : absent); is_claiming = false; is_earlier_claimer = false }
        fi
    od
}

/* A controller that stops leaves a proposal, which it or another one opens or replaces later. */
active proctype refresh_zones() {
    byte proposal, index;
    bool has_claim;
    do
    :: atomic { generation < MAX_GENERATION -> generation++; proposal = generation }
        if :: zone[proposal] = zone_proposed :: skip fi
    :: select (index : 1 .. MAX_GENERATION);
        if
        :: !HAS(KEEP_CURRENT_ZONE) || index < generation ->
            if
            :: !HAS(KEEP_LOCKED_ZONE) || locked_generation != index -> zone[index] = 0
            :: else
            fi
        :: else
        fi;
        index = 0
    :: zone[proposal] == zone_proposed ->
        is_earlier_claimer = is_claiming;
        if
        :: !HAS(WAIT_FOR_CLAIMERS) || !is_earlier_claimer ->
            has_claim = (HAS(CHECK_CLAIMS) && claim == committed);
            atomic { zone[proposal] = (has_claim -> zone_contested : zone_open); was_published[proposal] = !has_claim; has_claim = false }
        :: skip
        fi
    od
}

/* Recovery after a crash or a failover can skip values of the sequence. */
active proctype recover_sequence() {
    do
    :: atomic { generation < MAX_GENERATION -> generation++ }
    od
}

active proctype check_invariant() {
    atomic { claim == committed && neighbour_row == committed -> assert(false) }
}
