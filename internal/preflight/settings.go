package preflight

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/cell/replorigin"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
	"github.com/cellshift/cellshift/internal/util/textformat"
)

const (
	cellSubject          = "the cell"
	minMajorVersion      = 15
	minAdvisedWALBuffers = 64 << 20
	// maxRetentionFactor leaves the controllers room to drop a slot at its budget, before the server invalidates it.
	maxRetentionFactor = 2
	// minAdvisedConnections covers one router and one mover with the default limit of moves per cell.
	minAdvisedConnections = 300
)

const readSettingsSQL = `
SELECT current_setting('server_version_num')::int / 10000, current_setting('wal_level'),
       current_setting('max_wal_senders')::int, current_setting('max_replication_slots')::int,
       (SELECT count(*) FROM pg_replication_slots WHERE NOT (slot_name = 'cellshift_' || d.oid::text)),
       COALESCE((SELECT setting ~ '\mpgoutput\M' FROM pg_settings WHERE name = 'output_plugin_libraries'), true),
       pg_size_bytes(current_setting('max_slot_wal_keep_size')), pg_size_bytes(current_setting('wal_buffers')),
       current_setting('max_connections')::int, pg_encoding_to_char(d.encoding),
       concat_ws(' ', d.datcollate, COALESCE(to_jsonb(d) ->> 'datlocale', to_jsonb(d) ->> 'daticulocale')),
       quote_ident(current_user), quote_ident(d.datname),
       r.rolsuper OR r.rolreplication OR EXISTS (SELECT FROM pg_roles WHERE rolname = 'rds_replication' AND pg_has_role(oid, 'USAGE')),
       has_database_privilege(d.oid, 'CREATE'), pg_has_role('pg_read_all_stats', 'USAGE'), current_setting('track_activities')::boolean,
       ` + pg.CanDisplaceStandbySQL + `
FROM pg_database d, pg_roles r WHERE d.datname = current_database() AND r.rolname = current_user`

// cellSettings are the server parameters and privileges that a move depends on.
type cellSettings struct {
	majorVersion                            int
	walLevel                                string
	maxWALSenders, maxSlots, otherSlotCount int
	allowsPgoutput                          bool
	// maxRetainedWALBytes is negative if there is no limit.
	maxRetainedWALBytes, walBufferBytes                         int64
	maxConnections                                              int
	encoding, collation, role, database                         string
	canReplicate, canCreate, canReadStats                       bool
	canSetReplicationRole, canSetDeadlockTimeout, canUseOrigins bool
	canDisplaceStandby                                          bool
	lacksOrigins, tracksActivities                              bool
	missingCatalogPrivileges                                    []string
}

// CheckCell returns the problems of a database's version, settings and privileges.
func CheckCell(ctx context.Context, q pg.Querier) ([]*cellshiftv1.Problem, error) {
	settings, err := readSettings(ctx, q)
	if err != nil {
		return nil, err
	}
	return settings.checkCell(ctx, q, settings.adviseOnRetention(cellSubject))
}

func (s cellSettings) checkCell(ctx context.Context, q pg.Querier, retentionProblems []*problem) (_ []*problem, err error) {
	s.canUseOrigins, err = replorigin.CanUseOrigins(ctx, q)
	if err != nil {
		return nil, err
	}
	hypertableProblems, err := checkHypertables(ctx, q, cellSubject)
	return slices.Concat(s.listBlockers(cellSubject), hypertableProblems, s.adviseOnPrivileges(cellSubject), retentionProblems, s.adviseOnWALBuffers(cellSubject),
		s.adviseOnConnections(cellSubject)), err
}

func readSettings(ctx context.Context, q pg.Querier) (cellSettings, error) {
	var s cellSettings
	err := q.QueryRow(ctx, readSettingsSQL).Scan(&s.majorVersion, &s.walLevel, &s.maxWALSenders, &s.maxSlots, &s.otherSlotCount,
		&s.allowsPgoutput, &s.maxRetainedWALBytes, &s.walBufferBytes, &s.maxConnections,
		&s.encoding, &s.collation, &s.role, &s.database, &s.canReplicate, &s.canCreate, &s.canReadStats, &s.tracksActivities, &s.canDisplaceStandby)
	for name, canSet := range map[string]*bool{"session_replication_role": &s.canSetReplicationRole, "deadlock_timeout": &s.canSetDeadlockTimeout} {
		if err != nil {
			break
		}
		// Managed services allow parameters without a grant that the catalog shows, so try each.
		_, err = q.Exec(ctx, `SELECT set_config($1, current_setting($1), true)`, name)
		*canSet = err == nil
		if pg.HasCode(err, pgerrcode.InsufficientPrivilege) {
			err = nil
		}
	}
	if err == nil && !s.canReplicate {
		var access pg.SlotAccess
		access, err = pg.ReadSlotAccess(ctx, q)
		s.canReplicate = access.UsesReplicationRole()
	}
	if err == nil {
		s.missingCatalogPrivileges, err = fence.ListMissingCatalogPrivileges(ctx, q)
	}
	if err != nil {
		return s, fmt.Errorf("read settings: %w", err)
	}
	return s, nil
}

// readMoveSettings also reads what other users of the server can change between moves.
func readMoveSettings(ctx context.Context, conn *pgx.Conn) (cellSettings, error) {
	settings, err := readSettings(ctx, conn)
	if err != nil {
		return settings, err
	}
	originCount, err := replorigin.GetOriginCapacity(ctx, conn)
	settings.lacksOrigins = originCount == 0
	return settings, err
}

func (r *run) checkSettings(ctx context.Context) (problems []*problem, err error) {
	var source, target cellSettings
	if err := r.sessions.useSession(ctx, func(current session) (err error) {
		source, err = readMoveSettings(ctx, current.source)
		if err == nil {
			target, err = readMoveSettings(ctx, current.target)
		}
		return err
	}); err != nil {
		return nil, err
	}
	sourceSubject, targetSubject := "cell "+string(r.SourceName), "cell "+string(r.TargetName)
	problems = slices.Concat(source.listBlockers(sourceSubject), target.listBlockers(targetSubject))
	if target.majorVersion < source.majorVersion && !r.IsRevert {
		problems = append(problems, newBlocker("version",
			fmt.Sprintf("%s runs PostgreSQL %d, which is older than PostgreSQL %d on %s", targetSubject, target.majorVersion, source.majorVersion, sourceSubject),
			fmt.Sprintf("choose a target that runs PostgreSQL %d or later", source.majorVersion)))
	}
	if target.encoding != source.encoding {
		problems = append(problems, newBlocker("encoding",
			fmt.Sprintf("%s has encoding %s and %s has encoding %s", sourceSubject, source.encoding, targetSubject, target.encoding),
			fmt.Sprintf("choose a target database that was created with ENCODING '%s'", source.encoding)))
	}
	if !r.IsRevert {
		problems = slices.Concat(problems, source.checkRetention(sourceSubject, r.WALBudgetBytes), target.checkRetention(targetSubject, r.WALBudgetBytes),
			source.checkActivityTracking(sourceSubject), target.checkActivityTracking(targetSubject))
	}
	if !r.Thorough {
		return problems, nil
	}
	if target.collation != source.collation {
		problems = append(problems, newAdvisory("collation",
			fmt.Sprintf("the default collation is %q on %s and %q on %s, so ORDER BY on text can change", source.collation, sourceSubject, target.collation, targetSubject),
			"choose a target database with the source's locale if the application depends on the order"))
	}
	return slices.Concat(problems, target.adviseOnWALBuffers(targetSubject)), nil
}

// listBlockers applies to targets too, since a target is the source of the reverse move.
func (s cellSettings) listBlockers(subject string) []*problem {
	if s.majorVersion < minMajorVersion {
		return []*problem{newBlocker("version", fmt.Sprintf("%s runs PostgreSQL %d", subject, s.majorVersion),
			fmt.Sprintf("upgrade it to PostgreSQL %d or later", minMajorVersion))}
	}
	return listUnmet(subject, newBlocker, []requirement{
		{s.walLevel == "logical", "settings", "has wal_level = " + s.walLevel, runAndRestart, []string{"ALTER SYSTEM SET wal_level = logical"}},
		{s.maxWALSenders > 0, "settings", "has max_wal_senders = 0", runAndRestart, []string{"ALTER SYSTEM SET max_wal_senders = 10"}},
		{s.maxSlots > s.otherSlotCount, "settings", fmt.Sprintf("has no free replication slot (max_replication_slots = %d)", s.maxSlots),
			"drop an unused slot, or raise max_replication_slots and restart the server", []string{fmt.Sprint("ALTER SYSTEM SET max_replication_slots = ", s.maxSlots+10)}},
		{!s.lacksOrigins, "settings", "or one of its standbys has no free replication origin",
			"drop an unused origin, or raise max_active_replication_origins (max_replication_slots before PostgreSQL 18) on the standbys and then on the primary, and restart them", nil},
		{!s.canDisplaceStandby, "settings", "has a synchronous_standby_names that lets a mover take the place of a synchronous standby",
			"list the standbys by name, or use the quorum form, as in ALTER SYSTEM SET synchronous_standby_names = 'ANY 1 (*)', and reload the server", nil},
		{s.allowsPgoutput, "settings", "does not list pgoutput in output_plugin_libraries", "add pgoutput to output_plugin_libraries", nil},
		{s.canReplicate, "privileges", s.describeDenial("use replication slots"), runOnly, []string{"ALTER ROLE " + s.role + " REPLICATION"}},
		{s.canSetReplicationRole, "privileges", s.describeDenial("set session_replication_role"), runOnly, s.formatGrants("SET ON PARAMETER session_replication_role")},
		{s.canReadStats, "privileges", s.describeDenial("see the transactions of other roles"), runOnly, s.formatGrants("pg_read_all_stats")},
		{s.canCreate, "privileges", s.describeDenial("create schemas and publications"), runOnly, s.formatGrants("CREATE ON DATABASE " + s.database)},
		{len(s.missingCatalogPrivileges) == 0, "privileges", "has revoked from PUBLIC privileges on pg_catalog that role " + s.role + " needs",
			"run as a superuser: `@sql@`", s.formatGrants(s.missingCatalogPrivileges...)},
	})
}

func (s cellSettings) describeDenial(action string) string {
	return "does not allow role " + s.role + " to " + action
}

func (s cellSettings) formatGrants(privileges ...string) []string {
	return sliceutil.Map(privileges, func(privilege string) string { return "GRANT " + privilege + " TO " + s.role })
}

func (s cellSettings) adviseOnPrivileges(subject string) []*problem {
	return listUnmet(subject, newAdvisory, []requirement{
		{s.canUseOrigins, "privileges", s.describeDenial("use replication origins, so consumers of its log cannot tell a mover's writes from the application's"),
			runOnly, s.formatGrants("EXECUTE ON FUNCTION " + replorigin.OriginFunctions)},
		{s.canSetDeadlockTimeout, "privileges", s.describeDenial("set deadlock_timeout, so a cutover of a tenant with contended rows can need several attempts"),
			"run @sql@, and repeat `cellshift cell add`", s.formatGrants("SET ON PARAMETER deadlock_timeout")},
	})
}

func (s cellSettings) adviseOnRetention(subject string) []*problem {
	return listUnmet(subject, newAdvisory, []requirement{{s.maxRetainedWALBytes >= 0, "settings",
		"has no max_slot_wal_keep_size, which a move requires, because nothing else bounds its WAL while all movers and controllers are down",
		"run ALTER SYSTEM SET max_slot_wal_keep_size = '8GB' (one to two times the WAL budget, and below the free disk space) and SELECT pg_reload_conf()", nil}})
}

// checkRetention requires a limit that the server enforces by itself, while all movers and controllers are down.
func (s cellSettings) checkRetention(subject string, budgetBytes int64) []*problem {
	return listUnmet(subject, newBlocker, []requirement{{budgetBytes == 0 || s.maxRetainedWALBytes >= 0 && s.maxRetainedWALBytes/maxRetentionFactor <= budgetBytes, "settings",
		fmt.Sprintf("has no max_slot_wal_keep_size of at most %d times the WAL budget of %s, so the move's slot could fill its disk while all movers and controllers are down",
			maxRetentionFactor, textformat.FormatBytes(budgetBytes)),
		"run @sql@, which limits every slot of the server, or raise --wal-budget to half of that setting",
		[]string{fmt.Sprintf("ALTER SYSTEM SET max_slot_wal_keep_size = '%dMB'", maxRetentionFactor*budgetBytes>>20), "SELECT pg_reload_conf()"}}})
}

// checkActivityTracking requires pg_stat_activity.xact_start, by which a move finds long writers and the sessions of paused movers.
func (s cellSettings) checkActivityTracking(subject string) []*problem {
	return listUnmet(subject, newBlocker, []requirement{{s.tracksActivities, "settings",
		"has track_activities = off, so a move could neither report nor end the transactions that delay it",
		runOnly, []string{"ALTER SYSTEM SET track_activities = on", "SELECT pg_reload_conf()"}}})
}

func (s cellSettings) adviseOnConnections(subject string) []*problem {
	return listUnmet(subject, newAdvisory, []requirement{{s.maxConnections >= minAdvisedConnections, "settings",
		fmt.Sprintf("has max_connections = %d, which limits the number and the speed of concurrent moves", s.maxConnections),
		runAndRestart, []string{fmt.Sprint("ALTER SYSTEM SET max_connections = ", minAdvisedConnections)}}})
}

func (s cellSettings) adviseOnWALBuffers(subject string) []*problem {
	return listUnmet(subject, newAdvisory, []requirement{{s.walBufferBytes >= minAdvisedWALBuffers, "settings",
		fmt.Sprintf("has wal_buffers = %s, which slows down a parallel copy into it", textformat.FormatBytes(s.walBufferBytes)),
		runAndRestart, []string{"ALTER SYSTEM SET wal_buffers = '256MB'"}}})
}
