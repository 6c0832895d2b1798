package controller

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net/url"
	"path"
	"strings"
	"time"

	"connectrpc.com/connect"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/api/cellshift/v1/cellshiftv1connect"
	"github.com/cellshift/cellshift/internal/controller/authority"
)

const (
	maxAuditTextBytes      = 2048
	defaultAuditEventCount = 100
	// auditResultTimeout bounds the delay of a response whose call has ended the quorum.
	auditResultTimeout = 2 * time.Second
	// unfinishedCallError is the error of an event until its call has returned.
	unfinishedCallError = "outcome unknown: the call is still running, or its result was not recorded"
)

// interceptOperator brings the mirror up to date, so that an operator reads their own
// writes on every controller, and records each call that can change something.
func (c *controller) interceptOperator(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (response connect.AnyResponse, err error) {
		procedure := request.Spec().Procedure
		call := func() error {
			err = c.store.Synchronize(ctx)
			if err == nil {
				response, err = next(ctx, request)
			}
			return err
		}
		message, _ := request.Any().(proto.Message)
		// The plan for a new cell creates a role for its checks.
		jumpPlan, _ := message.(*cellshiftv1.PlanSequenceJumpsRequest)
		if (isReadOnly(procedure) || strings.HasPrefix(path.Base(procedure), "Plan")) && jumpPlan.GetCell() == nil {
			err = call()
		} else {
			err = c.auditCall(ctx, procedure, message, call)
		}
		return response, err
	}
}

// auditCall stores the event before call runs, so that a crash cannot hide an action.
func (c *controller) auditCall(ctx context.Context, procedure string, request proto.Message, call func() error) error {
	key := authority.NewTimeKey(time.Now(), authority.NewID())
	event := &cellshiftv1.AuditEvent{Time: timestamppb.Now(), Actor: getCaller(ctx).description, Action: path.Base(procedure), Request: formatRequest(request),
		Error: unfinishedCallError}
	err := c.store.AuditEvents.Put(ctx, key, event)
	// A backup precedes the repair of a full etcd. It changes nothing, and the log below records it.
	if err != nil && (procedure != cellshiftv1connect.OperatorServiceBackupProcedure || !errors.Is(err, rpctypes.ErrNoSpace)) {
		return err
	}
	err = call()
	event.Error = ""
	if err != nil {
		event.Error = truncateText(err.Error())
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), auditResultTimeout)
	defer cancel()
	_ = c.store.AuditEvents.Put(ctx, key, event) // The log below has the result too.
	slog.Info("operator action", "action", event.GetAction(), "actor", event.GetActor(), "request", event.GetRequest(), "error", event.GetError())
	return err
}

// formatRequest returns request as JSON without its secrets.
func formatRequest(request proto.Message) string {
	switch typed := request.(type) {
	case *cellshiftv1.AddCellRequest:
		request = &cellshiftv1.AddCellRequest{Name: typed.GetName(), FinishRecovery: typed.GetFinishRecovery()}
	case *cellshiftv1.PlanSequenceJumpsRequest:
		return formatRequest(typed.GetCell())
	case *cellshiftv1.ProvisionCellRequest:
		request = &cellshiftv1.ProvisionCellRequest{Name: typed.GetName(), Template: typed.GetTemplate()}
	case *cellshiftv1.RestoreRequest, *cellshiftv1.ApplyTenancyRequest:
		return "{}"
	case *cellshiftv1.UpdateSettingsRequest:
		redacted := proto.CloneOf(typed)
		for _, address := range []*string{redacted.WebhookUrl, redacted.CutoverHookUrl} {
			if address != nil {
				*address = redactURL(*address)
			}
		}
		request = redacted
	}
	text, _ := protojson.MarshalOptions{UseProtoNames: true}.Marshal(request) // It was decoded, so it is valid.
	return truncateText(string(text))
}

func truncateText(text string) string {
	if len(text) > maxAuditTextBytes {
		text = text[:maxAuditTextBytes] + "..."
	}
	return strings.ToValidUTF8(text, "")
}

// redactURL keeps the scheme and the host. The rest of a webhook's URL is usually a secret.
func redactURL(text string) string {
	parsed, err := url.Parse(text)
	if err != nil || parsed.Host == "" {
		return ""
	}
	return parsed.Scheme + "://" + parsed.Host
}

func (s operatorService) ListAuditEvents(ctx context.Context, request *cellshiftv1.ListAuditEventsRequest) (*cellshiftv1.ListAuditEventsResponse, error) {
	events, err := s.store.AuditEvents.ReadLast(ctx, cmp.Or(max(0, int(request.GetLimit())), defaultAuditEventCount))
	return &cellshiftv1.ListAuditEventsResponse{Events: events}, err
}
