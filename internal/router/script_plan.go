package router

import (
	"regexp"
	"slices"

	"github.com/cellshift/cellshift/internal/schema/sqlscan"
)

// transactionModePattern matches each BEGIN and SET that the server can refuse after the transaction's first snapshot.
var transactionModePattern = regexp.MustCompile(`(?i)isolation|deferrable|snapshot|write|transaction_read_only`)

// scriptPlan says which guard can precede an unedited query string.
type scriptPlan struct {
	accessesData bool
	// needsSessionGuard means that a guard in the string's first transaction would end with that, or take its snapshot too early.
	needsSessionGuard bool
	// canRestart means that the client's transaction has not started, or that the string begins with its ROLLBACK. The guard can then precede it.
	canRestart bool
	// freezeGuard is the strongest result of findFreezeGuard.
	freezeGuard string
	// obstacle is not empty if the statement at obstacleIndex must be followed by one of the router. It is the cause, for the client.
	obstacle      string
	obstacleIndex int
}

// scriptPlanner follows the statements of a string that has passed checkScript. It changes nothing outside itself.
type scriptPlanner struct {
	*translator
	scriptPlan
	// These describe the transaction of the next statement.
	isExplicit, hasSnapshot, isFirstTransaction bool
	savepoints                                  []string
	// lostGuard is the cause for which the guard no longer holds since the statement at lostGuardIndex, or empty.
	lostGuard      string
	lostGuardIndex int
}

func (tr *translator) planScript(sql string, statements []sqlscan.Statement) scriptPlan {
	t := &tr.transaction
	if t.isFailed() && !endsOrRollsBack(statements[0], sql) {
		// The server fails the first statement.
		return scriptPlan{}
	}
	p := scriptPlanner{translator: tr, isExplicit: t.isExplicit(), hasSnapshot: t.hasSnapshot(), isFirstTransaction: true}
	p.canRestart = !t.isStarted() || t.isExplicit() && statements[0].Kind == sqlscan.KindRollback && statements[0].Flags.Has(sqlscan.FlagPlain)
	for index := 0; index < len(statements) && p.obstacle == ""; index++ {
		info := &statements[index]
		text := sql[info.Start:info.End]
		p.planGuard(index, info, text)
		p.planTransaction(index, info, text)
		if cause := p.findImmediateFollowUp(info, text, index == len(statements)-1); cause != "" && p.obstacle == "" {
			p.obstacle, p.obstacleIndex = cause, index
		}
	}
	return p.scriptPlan
}

// planGuard handles a statement that relies on the guard.
func (p *scriptPlanner) planGuard(index int, info *sqlscan.Statement, sql string) {
	t := &p.transaction
	preparesTransaction := info.Flags.Has(sqlscan.FlagPreparesTransaction)
	// A failed transaction admits no guard, so none could check the commit that follows its ROLLBACK TO.
	commitsAfterFailure := info.Kind == sqlscan.KindCommit && t.isFailed() && p.isFirstTransaction
	if t.tenant == nil && !p.guard.needsRestriction() || !info.Kind.AccessesData() && !preparesTransaction && !commitsAfterFailure {
		return
	}
	if p.lostGuard != "" {
		p.obstacle, p.obstacleIndex = p.lostGuard, p.lostGuardIndex
		return
	}
	p.accessesData = p.accessesData || info.Kind.AccessesData()
	p.needsSessionGuard = p.needsSessionGuard || !p.isFirstTransaction
	if guard := p.findFreezeGuard(info, sql); guard != "" && p.freezeGuard != writerGuardSQL {
		p.freezeGuard = guard
	}
	if preparesTransaction && t.tenant != nil {
		p.freezeGuard = writerGuardSQL
		if p.needsSessionGuard {
			p.obstacle, p.obstacleIndex = "a cutover must wait for the transaction that the next one prepares", index-1
		}
	}
}

// planTransaction handles a statement that ends a transaction, undoes the guard, or must precede the snapshot.
func (p *scriptPlanner) planTransaction(index int, info *sqlscan.Statement, sql string) {
	t := &p.transaction
	requireEarlierGuard := func(cause string) {
		p.needsSessionGuard = true
		if !p.canRestart && p.isFirstTransaction {
			p.loseGuard(index, cause)
		}
	}
	const rollbackCause, resetCause = "it rolls back to a point before the string", "it resets the settings of the router's guard"
	command, savepoint := sqlscan.ParseSavepoint(sql)
	switch {
	case info.IsChannelCommand(sql):
		p.needsSessionGuard = p.needsSessionGuard || !p.hasSnapshot && p.canRestart
	case info.Kind.AccessesData():
		p.hasSnapshot = true
		if p.guard.needsRestriction() && slices.ContainsFunc(findCallEffects(p.group, info, p.settings.maskText(sql), p.settings.parameters.HasBackslashEscapes).ResetSettings, isRoleSetting) {
			p.loseGuard(index, resetCause)
		}
	case endsTransaction(*info):
		if p.isFirstTransaction && !p.canRestart && (t.isFailed() || info.Kind == sqlscan.KindRollback) {
			p.loseGuard(index, rollbackCause)
		}
		if p.isFirstTransaction && !p.canRestart && t.tenant == nil {
			// The role that the transaction has assigned hides the session's, so the restriction cannot know whether that needs one.
			p.loseGuard(index, "it ends a transaction of an earlier request, and with it the session's restricted role")
		}
		p.isFirstTransaction, p.hasSnapshot, p.isExplicit = false, false, !info.Flags.Has(sqlscan.FlagPlain|sqlscan.FlagPreparesTransaction)
	case command == sqlscan.SavepointCreate:
		p.savepoints = append(p.savepoints, savepoint)
	case command == sqlscan.SavepointRelease:
		p.savepoints = nil
	case command == sqlscan.SavepointRollBack:
		// The rollback removes the later savepoints, which can hide those of earlier requests.
		p.savepoints = p.savepoints[:slices.Index(p.savepoints, savepoint)+1]
		if len(p.savepoints) == 0 {
			requireEarlierGuard(rollbackCause)
		}
	case info.Kind == sqlscan.KindSetTenant:
		if t.tenant != nil && info.Argument != string(t.tenant.Key) {
			p.loseGuard(index, "it does not assign the key of the string's tenant as PostgreSQL prints it")
		}
	case t.tenant != nil && info.Flags.Has(sqlscan.FlagDefault), t.tenant == nil && isRoleSetting(info.Argument):
		p.loseGuard(index, resetCause)
	case !p.hasSnapshot && (info.Kind == sqlscan.KindLock || transactionModePattern.MatchString(sql)):
		requireEarlierGuard("it must precede the snapshot that the router's guard takes")
	}
	p.isExplicit = p.isExplicit || info.Kind == sqlscan.KindBegin
}

func isRoleSetting(name string) bool { return name == "role" || name == "session_authorization" }

func (p *scriptPlanner) loseGuard(index int, cause string) {
	if p.lostGuard == "" {
		p.lostGuard, p.lostGuardIndex = cause, index
	}
}

// findImmediateFollowUp returns the cause if a result of listFollowUps for info must precede the next statement, or the commit at the string's end.
func (p *scriptPlanner) findImmediateFollowUp(info *sqlscan.Statement, sql string, isLast bool) string {
	switch _, resetsRole := p.guard.findHiddenRoleReset(info, sql); {
	case isLast && p.isExplicit:
		return ""
	case resetsRole:
		return "it can reach code that resets the restricted role"
	case p.mayComputeTenantSetting(info, sql):
		return "it can assign " + sqlscan.TenantSetting + " under a computed name"
	case info.Kind == sqlscan.KindSetup && info.Flags.Has(sqlscan.FlagDefault) && p.hasSnapshot && p.transaction.tenant != nil:
		return "it resets the tenant before the deferred triggers"
	case !isLast && len(p.settings.formatStartupAssignments(p.group, info, sql)) > 0:
		return "it resets a setting that has a startup value"
	default:
		return ""
	}
}
