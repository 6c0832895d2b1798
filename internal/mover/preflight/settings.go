package preflight

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/fence"
	"github.com/cellshift/cellshift/internal/mover/transfer"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/textformat"
)

const (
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
       (SELECT count(*) FROM pg_replication_slots WHERE NOT (slot_name = 'cellshift_' || d.oid)),
       COALESCE((SELECT setting ~ '\mpgoutput\M' FROM pg_settings WHERE name = 'output_plugin_libraries'), true),
       pg_size_bytes(current_setting('max_slot_wal_keep_size')), pg_size_bytes(current_setting('wal_buffers')),
       current_setting('max_connections')::int, pg_encoding_to_char(d.encoding),
       concat_ws(' ', d.datcollate, COALESCE(to_jsonb(d) ->> 'datlocale', to_jsonb(d) ->> 'daticulocale')),
       quote_ident(current_user),
       r.rolsuper OR r.rolreplication OR EXISTS (SELECT FROM pg_roles WHERE rolname = 'rds_replication' AND pg_has_role(oid, 'USAGE')),
       has_database_privilege(d.oid, 'CREATE'), pg_has_role('pg_read_all_stats', 'USAGE'),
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
	encoding, collation, role                                   string
	canReplicate, canCreate, canReadStats                       bool
	canSetReplicationRole, canSetDeadlockTimeout, canUseOrigins bool
	canDisplaceStandby                                          bool
	lacksOrigins                                                bool
	missingCatalogPrivileges                                    []string
}

// CheckCell returns the problems of a database's version, settings and privileges.
func CheckCell(ctx context.Context, q pg.Querier) ([]*cellshiftv1.Problem, error) {
	settings, err := readSettings(ctx, q)
	if err != nil {
		return nil, err
	}
	settings.canUseOrigins, err = transfer.CanUseOrigins(ctx, q)
	if err != nil {
		return nil, err
	}
	const subject = "the cell"
	return slices.Concat(settings.listBlockers(subject), settings.adviseOnPrivileges(subject), settings.adviseOnRetention(subject), settings.adviseOnWALBuffers(subject),
		settings.adviseOnConnections(subject)), nil
}

func readSettings(ctx context.Context, q pg.Querier) (cellSettings, error) {
	var s cellSettings
	err := q.QueryRow(ctx, readSettingsSQL).Scan(&s.majorVersion, &s.walLevel, &s.maxWALSenders, &s.maxSlots, &s.otherSlotCount,
		&s.allowsPgoutput, &s.maxRetainedWALBytes, &s.walBufferBytes, &s.maxConnections,
		&s.encoding, &s.collation, &s.role, &s.canReplicate, &s.canCreate, &s.canReadStats, &s.canDisplaceStandby)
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
	originCount, err := transfer.GetOriginCapacity(ctx, conn)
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
		problems = slices.Concat(problems, source.checkRetention(sourceSubject, r.WALBudgetBytes), target.checkRetention(targetSubject, r.WALBudgetBytes))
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
	requirements := []struct {
		isMet                          bool
		checkName, description, remedy string
	}{
		{s.walLevel == "logical", "settings", "has wal_level = " + s.walLevel,
			"run ALTER SYSTEM SET wal_level = logical and restart the server"},
		{s.maxWALSenders > 0, "settings", "has max_wal_senders = 0",
			"run ALTER SYSTEM SET max_wal_senders = 10 and restart the server"},
		{s.maxSlots > s.otherSlotCount, "settings", fmt.Sprintf("has no free replication slot (max_replication_slots = %d)", s.maxSlots),
			"drop an unused slot, or raise max_replication_slots and restart the server"},
		{!s.lacksOrigins, "settings", "or one of its standbys has no free replication origin",
			"drop an unused origin, or raise max_active_replication_origins (max_replication_slots before PostgreSQL 18) on the standbys and then on the primary, and restart them"},
		{!s.canDisplaceStandby, "settings", "has a synchronous_standby_names that lets a mover take the place of a synchronous standby",
			"list the standbys by name, or use the quorum form, as in ALTER SYSTEM SET synchronous_standby_names = 'ANY 1 (*)', and reload the server"},
		{s.allowsPgoutput, "settings", "does not list pgoutput in output_plugin_libraries",
			"add pgoutput to output_plugin_libraries"},
		{s.canReplicate, "privileges", "does not allow role " + s.role + " to use replication slots",
			"run ALTER ROLE " + s.role + " REPLICATION"},
		{s.canSetReplicationRole, "privileges", "does not allow role " + s.role + " to set session_replication_role",
			"run GRANT SET ON PARAMETER session_replication_role TO " + s.role},
		{s.canReadStats, "privileges", "does not allow role " + s.role + " to see the transactions of other roles",
			"run GRANT pg_read_all_stats TO " + s.role},
		{s.canCreate, "privileges", "does not allow role " + s.role + " to create schemas and publications",
			"grant CREATE on the database to " + s.role},
		{len(s.missingCatalogPrivileges) == 0, "privileges", "has revoked from PUBLIC privileges on pg_catalog that role " + s.role + " needs",
			"run as a superuser: `GRANT " + strings.Join(s.missingCatalogPrivileges, " TO "+s.role+"; GRANT ") + " TO " + s.role + "`"},
	}
	var problems []*problem
	for _, requirement := range requirements {
		if !requirement.isMet {
			problems = append(problems, newBlocker(requirement.checkName, subject+" "+requirement.description, requirement.remedy))
		}
	}
	return problems
}

func (s cellSettings) adviseOnPrivileges(subject string) (problems []*problem) {
	if !s.canUseOrigins {
		problems = append(problems, newAdvisory("privileges",
			subject+" does not allow role "+s.role+" to use replication origins, so consumers of its log cannot tell a mover's writes from the application's",
			"run GRANT EXECUTE ON FUNCTION "+transfer.OriginFunctions+" TO "+s.role))
	}
	if !s.canSetDeadlockTimeout {
		problems = append(problems, newAdvisory("privileges",
			subject+" does not allow role "+s.role+" to set deadlock_timeout, so a cutover of a tenant with contended rows can need several attempts",
			"run GRANT SET ON PARAMETER deadlock_timeout TO "+s.role+", and repeat `cellshift cell add`"))
	}
	return problems
}

func (s cellSettings) adviseOnRetention(subject string) []*problem {
	if s.maxRetainedWALBytes >= 0 {
		return nil
	}
	return []*problem{newAdvisory("settings",
		subject+" has no max_slot_wal_keep_size, which a move requires, because nothing else bounds its WAL while all movers and controllers are down",
		"run ALTER SYSTEM SET max_slot_wal_keep_size = '8GB' (one to two times the WAL budget, and below the free disk space) and SELECT pg_reload_conf()")}
}

// checkRetention requires a limit that the server enforces by itself, while all movers and controllers are down.
func (s cellSettings) checkRetention(subject string, budgetBytes int64) []*problem {
	if budgetBytes == 0 || s.maxRetainedWALBytes >= 0 && s.maxRetainedWALBytes/maxRetentionFactor <= budgetBytes {
		return nil
	}
	return []*problem{newBlocker("settings",
		fmt.Sprintf("%s has no max_slot_wal_keep_size of at most %d times the WAL budget of %s, so the move's slot could fill its disk while all movers and controllers are down",
			subject, maxRetentionFactor, textformat.FormatBytes(budgetBytes)),
		fmt.Sprintf("run ALTER SYSTEM SET max_slot_wal_keep_size = '%dMB' and SELECT pg_reload_conf(), which limits every slot of the server, or raise --wal-budget to half of that setting",
			maxRetentionFactor*budgetBytes>>20))}
}

func (s cellSettings) adviseOnConnections(subject string) []*problem {
	if s.maxConnections >= minAdvisedConnections {
		return nil
	}
	return []*problem{newAdvisory("settings",
		fmt.Sprintf("%s has max_connections = %d, which limits the number and the speed of concurrent moves", subject, s.maxConnections),
		fmt.Sprintf("run ALTER SYSTEM SET max_connections = %d and restart the server", minAdvisedConnections))}
}

func (s cellSettings) adviseOnWALBuffers(subject string) []*problem {
	if s.walBufferBytes >= minAdvisedWALBuffers {
		return nil
	}
	return []*problem{newAdvisory("settings",
		fmt.Sprintf("%s has wal_buffers = %s, which slows down a parallel copy into it", subject, textformat.FormatBytes(s.walBufferBytes)),
		"run ALTER SYSTEM SET wal_buffers = '256MB' and restart the server")}
}
