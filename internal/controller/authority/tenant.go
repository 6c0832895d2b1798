package authority

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	authorityv1 "github.com/cellshift/cellshift/api/cellshift/authority/v1"
	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/domain"
)

// counterMargin exceeds the generations and attempts that a lost authority can have issued
// to a process that has not used them on a cell yet.
const counterMargin = 1 << 20

// Tenant is a tenant's record with its transitions. A method that returns an error
// may leave the record half changed; UpdateTenant then stores nothing.
type Tenant struct {
	Key domain.TenantKey
	*authorityv1.Tenant
}

// GetTenant returns the mirrored record, which is empty for an unknown key. It must not be modified.
func (s *Store) GetTenant(key domain.TenantKey) Tenant {
	return Tenant{Key: key, Tenant: s.Tenants.Get(string(key))}
}

// ReadTenant is a linearizable read. The record is empty for an unknown key.
func (s *Store) ReadTenant(ctx context.Context, key domain.TenantKey) (Tenant, error) {
	entry, err := s.Tenants.Read(ctx, string(key))
	return Tenant{Key: key, Tenant: entry.Value}, err
}

// UpdateTenant applies a transition, as Table.Update does.
func (s *Store) UpdateTenant(ctx context.Context, key domain.TenantKey, change func(Tenant) error, guards ...Guard) (Tenant, error) {
	record, err := s.Tenants.Update(ctx, string(key), func(record *authorityv1.Tenant) error {
		return change(Tenant{Key: key, Tenant: record})
	}, guards...)
	return Tenant{Key: key, Tenant: record}, err
}

// getTenantSideEffects archives a replaced move, marks a commit, and queues the changes of phase for the webhook.
func (s *Store) getTenantSideEffects(previous, next *authorityv1.Tenant) ([]clientv3.Op, error) {
	var writes []clientv3.Op
	before, after := previous.GetMove(), next.GetMove()
	if before != nil && before.GetId() != after.GetId() {
		archived := proto.CloneOf(before)
		archived.CopyAudits = previous.GetCopyAudits()
		put, err := s.EarlierMoves.newPut(NewTimeKey(before.GetCreateTime().AsTime(), before.GetId()), archived)
		if err != nil {
			return nil, err
		}
		writes = append(writes, put)
	}
	if next.GetCommittedAttempt() != 0 && next.GetCommittedAttempt() != previous.GetCommittedAttempt() {
		put, err := s.CommitMark.table.newPut("", &authorityv1.CommitMark{Tenant: after.GetTenant()})
		if err != nil {
			return nil, err
		}
		writes = append(writes, put)
	}
	if s.Settings.Get().GetWebhookUrl() == "" {
		return writes, nil
	}
	for _, event := range listPhaseEvents(before, after) {
		put, err := s.PhaseEvents.newPut(event.GetId(), event)
		if err != nil {
			return nil, err
		}
		writes = append(writes, put)
	}
	return writes, nil
}

// listPhaseEvents returns an event for each change of phase that after has and before lacks. One transition can make several.
func listPhaseEvents(before, after *cellshiftv1.Move) (events []*authorityv1.PhaseEvent) {
	changes := after.GetPhaseChanges()
	if known := before.GetPhaseChanges(); before.GetId() == after.GetId() && len(known) > 0 {
		changes = changes[1+slices.IndexFunc(changes, func(change *cellshiftv1.PhaseChange) bool { return proto.Equal(change, known[len(known)-1]) }):]
	}
	for index, change := range changes {
		events = append(events, &authorityv1.PhaseEvent{
			Id: NewID(), Move: after.GetId(), Tenant: after.GetTenant(), Source: after.GetSource(), Target: after.GetTarget(),
			Phase: change.GetPhase(), Time: change.GetTime(), Index: int64(index),
		})
	}
	if len(events) > 0 {
		events[len(events)-1].Error = after.GetError()
	}
	return events
}

// NewID returns a random identifier.
func NewID() string {
	return strings.ToLower(rand.Text()[:16])
}

// NewTimeKey returns a key that sorts by timestamp.
func NewTimeKey(timestamp time.Time, id string) string {
	return fmt.Sprintf("%020d-%s", timestamp.UnixNano(), id)
}

// GetRoutedCell returns the cell of the tenant's route, or "" if it has none.
func (t Tenant) GetRoutedCell() string {
	if t.GetIsDeleted() {
		return ""
	}
	return t.GetCell()
}

// GetRoute returns the route that routers receive, or nil if the tenant has none.
func (t Tenant) GetRoute() *cellshiftv1.Route {
	if t.GetRoutedCell() == "" {
		return nil
	}
	route := &cellshiftv1.Route{Tenant: string(t.Key), Cell: t.GetCell(), Epoch: t.GetEpoch(), Buffering: t.GetCutover() != nil}
	switch {
	case t.GetCommittedAttempt() != 0:
		route.MinimumEpoch = t.GetEpoch()
	case t.GetRolledBackAttempt() != 0:
		// The source serves the tenant at the epoch before the commit until it is reinstated.
		route.MinimumEpoch = t.GetEpoch() - 2
	}
	if job := t.GetJob(); job.GetKind() == authorityv1.JobKind_JOB_KIND_FORWARD && job.GetTarget() != t.GetCell() {
		route.NextCell, route.LoginCheck, route.LongTransactionHold = job.GetTarget(), job.GetLoginCheck(), job.GetLongTransactionHold()
		route.CacheWarming = job.GetCacheWarming()
		route.ChangesIds = isRemap(t.GetMove()) || t.IsReverting() && t.GetHasRemapped()
	}
	return route
}

// IsReverting reports whether the forward job restores the keys that the tenant had on the previous owner.
func (t Tenant) IsReverting() bool {
	return t.GetMove().GetIsRevert() || t.GetJob().GetWasReverse()
}

func isRemap(move *cellshiftv1.Move) bool {
	return move.GetOptions().GetOnCollision() == cellshiftv1.CollisionPolicy_COLLISION_POLICY_REMAP
}

// CheckRoute fails if the tenant has no route.
func (t Tenant) CheckRoute() error {
	if t.GetIsDeleted() {
		return NewError(ErrNotFound, "tenant %q is deleted", t.Key)
	}
	if t.GetCell() == "" {
		return NewError(ErrNotFound, "tenant %q is not registered on any cell", t.Key)
	}
	return nil
}

// CheckUnique fails if another cell has a root row with the tenant's key. The key then identifies
// no customer, so routers get no route for it.
func (t Tenant) CheckUnique() error {
	if len(t.GetDuplicateCells()) == 0 {
		return nil
	}
	return NewError(ErrInvalidState, "tenant key %q is a duplicate, found on %s and on %[3]s, so it is not routed and cannot move; "+
		"on %[3]s, as the role of `cell add`, run SET cellshift.mover = on; SET session_replication_role = replica; and delete its rows, or change their key, in every table",
		t.Key, t.Cell, strings.Join(t.DuplicateCells, ", "))
}

// Claim makes cell the owner of a tenant that has none, and otherwise changes nothing.
func (t Tenant) Claim(cell string) {
	if t.Cell == "" {
		t.assignKey(cell)
	}
}

func (t Tenant) assignKey(cell string) {
	t.setOwner(cell, t.Epoch+1, 0)
	t.ClaimEpoch = t.Epoch
}

// ClaimPending is Claim, and withholds the route of a new key until ConfirmClaim.
func (t Tenant) ClaimPending(cell string) {
	isNew := t.Cell == "" && t.Epoch == 0
	t.Claim(cell)
	t.IsClaimPending = t.IsClaimPending || isNew
}

// ConfirmClaim records the other cells that have a root row with the key of a pending claim. If only one cell has a root row, it gets
// the key, which was never routed. The claiming cell counts as a duplicate until it refuses the key too.
func (t Tenant) ConfirmClaim(duplicateCells []string, hasOwnerRootRow bool) {
	if !t.IsClaimPending {
		return
	}
	t.IsClaimPending = false
	if claimingCell := t.Cell; !hasOwnerRootRow && len(duplicateCells) == 1 {
		t.assignKey(duplicateCells[0])
		duplicateCells = []string{claimingCell}
	}
	for _, cell := range duplicateCells {
		t.DuplicateCells = SetMembership(t.DuplicateCells, cell, true)
	}
}

// MarkDeleted removes the route. The caller has found no root row on the owner at epoch.
func (t Tenant) MarkDeleted(epoch int64) error {
	switch {
	case IsActive(t.Move):
		return NewError(ErrInvalidState, "the move of tenant %q is in phase %s: wait for it, or run `cellshift move abort`", t.Key, GetPhaseName(t.Move.GetPhase()))
	case t.Job != nil, len(t.RetainedCells) > 0:
		return NewError(ErrInvalidState, "another cell holds an old copy of tenant %q: run `cellshift move purge` first", t.Key)
	case t.Epoch != epoch:
		return NewError(ErrTryLater, "tenant %q has just moved", t.Key)
	}
	t.IsDeleted = true
	return t.CheckUnique()
}

// Adopt advances the route to an owner that a cell's fence records and this authority does not:
// the authority was restored from a backup, or created after the cell. It never lowers the epoch.
func (t Tenant) Adopt(cell string, epoch, attempt int64) {
	if epoch < t.Epoch || (epoch == t.Epoch && t.Cell != "") {
		return
	}
	t.DropJob("the cells record a newer owner than the authority did")
	if epoch > t.Epoch+1 {
		t.removePassedCopyAudits() // Their cells may have owned the tenant again.
	}
	removed := t.Arrival
	t.Arrival, t.PartialCells = &authorityv1.Arrival{Cell: cell, Epoch: epoch}, nil
	if epoch == t.Epoch && removed.GetCell() == cell {
		t.Arrival.PreviousCell = removed.GetPreviousCell()
	}
	if t.Cell != "" {
		t.FormerCells = SetMembership(t.FormerCells, t.Cell, true)
	}
	if epoch == t.Epoch+1 && t.Cell != cell {
		t.Arrival.PreviousCell = t.Cell
	}
	t.setOwner(cell, epoch, attempt)
	t.RaiseCounters(t.Generation, max(t.Attempt, attempt))
}

// RaiseCounters puts the counters above every value that a lost authority can have
// issued, given the greatest values that are known.
func (t Tenant) RaiseCounters(generation, attempt int64) {
	t.Generation = max(t.Generation, generation+counterMargin)
	t.Attempt = max(t.Attempt, attempt+counterMargin)
}

func (t Tenant) setOwner(cell string, epoch, attempt int64) {
	t.Cell, t.Epoch, t.CommittedAttempt, t.AbortedAttempt, t.RolledBackAttempt = cell, epoch, attempt, 0, 0
	t.IsClaimPending, t.IsDeleted, t.IsReleased = false, false, false
	t.forgetCopy(cell)
}

// forgetCopy removes every record of rows on cell that are not the owner's.
func (t Tenant) forgetCopy(cell string) {
	for _, cells := range listCopyLists(t.Tenant) {
		*cells = SetMembership(*cells, cell, false)
	}
	t.removeCopyAudit(cell)
}

// IsUsingCell reports whether an unfinished move or a job involves cell.
func (t Tenant) IsUsingCell(cell string) bool {
	if job := t.GetJob(); job.GetSource() == cell || job.GetTarget() == cell {
		return true
	}
	move := t.GetMove()
	return IsActive(move) && (t.GetCell() == cell || move.GetTarget() == cell)
}

// ForgetCell removes every reference to a cell that is being removed, its route included. It completes a decided
// cutover only if the cell is unreachable: a commit can still be rolled back to its source, which then has the only copy of later writes.
func (t Tenant) ForgetCell(cell string, isReachable bool) error {
	if t.IsUsingCell(cell) {
		if cutover := t.Cutover; cutover != nil {
			if isReachable {
				return NewError(ErrInvalidState, "a cutover on cell %s is not completed: try again in a few seconds", cell)
			}
			if cutover.GetDecision() == authorityv1.Decision_DECISION_UNSPECIFIED {
				return NewError(ErrTryLater, "tenant %q is in a cutover", t.Key)
			}
			// A removed target can have been activated, and have accepted writes. Only a promotion then serves the source's copy.
			t.CompleteCutover(cutover.GetAttempt(), Completion{})
		}
		t.DropJob(fmt.Sprintf("cell %s was removed", cell))
	}
	t.forgetCopy(cell)
	if t.Cell == cell {
		t.Arrival = t.FindArrival()
		t.Cell, t.DuplicateCells, t.IsClaimPending, t.IsReleased = "", nil, false, isReachable
	}
	return nil
}

// DropJob ends the job without a cleanup, and fails an unfinished move. The reconciliation
// of the cells ends the export and the import that remain.
func (t Tenant) DropJob(cause string) {
	t.Job, t.Cutover = nil, nil
	t.endReverse(cause)
	if IsActive(t.Move) {
		t.Move.Error = cause
		t.setPhase(cellshiftv1.Phase_PHASE_FAILED)
	}
}

// maxAppliedRequestCount exceeds the commands for one tenant that can follow a request before its client stops repeating it.
const maxAppliedRequestCount = 16

// ApplyOnce applies change unless the request has been applied. A repetition would otherwise undo a later command.
func (t Tenant) ApplyOnce(requestID string, change func(Tenant) error) error {
	if t.HasApplied(requestID) {
		return nil
	}
	if requestID != "" {
		t.AppliedRequestIds = append(t.AppliedRequestIds[max(0, len(t.AppliedRequestIds)+1-maxAppliedRequestCount):], digestRequestID(requestID))
	}
	return change(t)
}

// HasApplied reports whether ApplyOnce has applied the request.
func (t Tenant) HasApplied(requestID string) bool {
	return slices.Contains(t.GetAppliedRequestIds(), digestRequestID(requestID))
}

// digestRequestID bounds the length of an ID, which the client chooses.
func digestRequestID(requestID string) string {
	digest := sha256.Sum256([]byte(requestID))
	return hex.EncodeToString(digest[:8])
}

// Clone returns a copy that can be modified.
func (t Tenant) Clone() Tenant {
	if t.Tenant == nil {
		return Tenant{Key: t.Key, Tenant: &authorityv1.Tenant{}}
	}
	return Tenant{Key: t.Key, Tenant: proto.CloneOf(t.Tenant)}
}

// SetMembership returns cells with or without cell. A cell that is present keeps its index.
func SetMembership(cells []string, cell string, isMember bool) []string {
	if !isMember {
		return slices.DeleteFunc(cells, func(other string) bool { return other == cell })
	}
	if slices.Contains(cells, cell) {
		return cells
	}
	return append(cells, cell)
}
