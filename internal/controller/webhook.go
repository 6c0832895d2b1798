package controller

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"time"

	authorityv1 "github.com/cellshift/cellshift/api/cellshift/authority/v1"
	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/util/backoff"
)

const (
	webhookTimeout       = 10 * time.Second
	firstWebhookDelay    = 100 * time.Millisecond
	maxWebhookDelay      = 30 * time.Second
	webhookEventLifetime = time.Hour
)

var webhookClient = &http.Client{
	Timeout:       webhookTimeout,
	CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
}

// webhookPayload is the body of a webhook call.
type webhookPayload struct {
	ID     string    `json:"id"`
	Time   time.Time `json:"time"`
	Move   string    `json:"move"`
	Tenant string    `json:"tenant"`
	Source string    `json:"source"`
	Target string    `json:"target"`
	Phase  string    `json:"phase"`
	Error  string    `json:"error"`
}

// deliverPhaseEvents posts the events in order, at least once each. An event is stored in the
// transaction that changes the phase, so neither a crash nor a slow receiver loses it or delays a move.
func (c *controller) deliverPhaseEvents(ctx context.Context) {
	for {
		changed := c.store.PhaseEvents.Changed.GetChannel()
		entries := slices.SortedFunc(maps.Values(c.store.PhaseEvents.List()), func(a, b authority.Entry[*authorityv1.PhaseEvent]) int {
			return cmp.Or(cmp.Compare(a.Revision, b.Revision), cmp.Compare(a.Value.GetIndex(), b.Value.GetIndex()))
		})
		for _, entry := range entries {
			if !c.deliverPhaseEvent(ctx, entry) {
				return
			}
			_ = c.store.PhaseEvents.Delete(ctx, entry.Value.GetId()) // The event is then delivered again.
		}
		if !authority.Wait(ctx, changed, maxWebhookDelay) {
			return
		}
	}
}

// deliverPhaseEvent returns false if ctx has ended first.
func (c *controller) deliverPhaseEvent(ctx context.Context, entry authority.Entry[*authorityv1.PhaseEvent]) bool {
	for retryIndex := 0; time.Since(entry.ObserveTime) < webhookEventLifetime; retryIndex++ {
		address := c.store.Settings.Get().GetWebhookUrl()
		if address == "" {
			return true
		}
		err := postEvent(ctx, address, entry.Value)
		if err == nil {
			return true
		}
		c.metrics.webhookFailures.Inc()
		slog.Warn("cannot call the webhook", "url", redactURL(address), "error", err)
		if !authority.Sleep(ctx, backoff.GetDelay(firstWebhookDelay, maxWebhookDelay, retryIndex)) {
			return false
		}
	}
	slog.Warn("dropping a webhook event", "tenant", entry.Value.GetTenant(), "phase", authority.GetPhaseName(entry.Value.GetPhase()))
	return ctx.Err() == nil
}

func postEvent(ctx context.Context, address string, event *authorityv1.PhaseEvent) error {
	status, err := postPayload(ctx, address, webhookPayload{
		ID: event.GetId(), Time: event.GetTime().AsTime(), Move: event.GetMove(), Tenant: event.GetTenant(),
		Source: event.GetSource(), Target: event.GetTarget(), Phase: authority.GetPhaseName(event.GetPhase()), Error: event.GetError(),
	})
	if err != nil || status/100 == 2 {
		return err
	}
	return fmt.Errorf("the response has status %d, expected 2xx", status)
}

// postPayload returns the response's status. Its error omits address, which is a secret.
func postPayload(ctx context.Context, address string, payload webhookPayload) (status int, err error) {
	body, err := json.Marshal(payload)
	if err != nil {
		return 0, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, address, bytes.NewReader(body))
	if err != nil {
		return 0, errors.New("the URL is not valid")
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := webhookClient.Do(request)
	if withURL, ok := errors.AsType[*url.Error](err); ok {
		return 0, withURL.Err
	} else if err != nil {
		return 0, err
	}
	return response.StatusCode, response.Body.Close()
}
