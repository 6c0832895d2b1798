package apiclient

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	mathrand "math/rand/v2"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cellshift/cellshift/internal/util/backoff"
	"github.com/cellshift/cellshift/internal/util/buildinfo"
)

const (
	// Controllers send a message on every stream at least twice as often.
	streamProbeDelay = 500 * time.Millisecond
	retryDelay       = 25 * time.Millisecond
	// A call fails when no controller has been ready for this long.
	unavailableTimeout = 10 * time.Second
	// After a call has failed over, FollowerHeader is ignored for this long, because the leader may be unreachable.
	leaderSearchDelay = 30 * time.Second
)

// failoverTiming trades the time of a failover against the load that a slow controller gets from it.
type failoverTiming struct {
	// A call that is unanswered for probeDelay triggers a probe of its endpoint.
	probeDelay, probeTimeout time.Duration
	// The delay after a refusal doubles from retryDelay to maxRetryDelay.
	maxRetryDelay time.Duration
}

var (
	// urgentTiming is for calls on which a cutover, a client's request or an operator waits.
	urgentTiming = failoverTiming{probeDelay: 100 * time.Millisecond, probeTimeout: 150 * time.Millisecond, maxRetryDelay: retryDelay}
	// reportTiming is for the calls that every router repeats. With urgentTiming, a slow controller would get several times as many requests.
	reportTiming = failoverTiming{probeDelay: 500 * time.Millisecond, probeTimeout: 400 * time.Millisecond, maxRetryDelay: 200 * time.Millisecond}
)

var errUnresponsive = errors.New("controller stopped responding")

// failoverClient implements connect.HTTPClient over several equivalent endpoints.
//
// A paused process accepts connections and never answers, which a timeout cannot
// distinguish from a slow call. So a silent endpoint is probed at /readyz, and only a
// failed probe sends the call to another endpoint. The first transmission stays open.
type failoverClient struct {
	transport http.RoundTripper
	endpoints []*url.URL
	token     string
	timing    failoverTiming
	preferred atomic.Int32
	// failoverTime is when a call was last sent to a second endpoint, or nil.
	failoverTime atomic.Pointer[time.Time]
}

func newFailoverClient(transport http.RoundTripper, endpoints []*url.URL, token string, timing failoverTiming) *failoverClient {
	client := &failoverClient{transport: transport, endpoints: endpoints, token: token, timing: timing}
	client.preferred.Store(mathrand.Int32N(int32(len(endpoints)))) //nolint:gosec // Load distribution.
	return client
}

// outcome is the result of one transmission.
type outcome struct {
	index    int
	response *http.Response
	err      error
	// isTransient is true if the endpoint is running, and may serve the call later.
	isTransient bool
}

// call is one request and its open transmissions, at most one per endpoint.
type call struct {
	client   *failoverClient
	request  *http.Request
	body     []byte
	outcomes chan outcome
	cancels  map[int]context.CancelCauseFunc
	// latest is the endpoint of the newest transmission.
	latest int
}

// Do implements connect.HTTPClient.
func (c *failoverClient) Do(request *http.Request) (*http.Response, error) {
	var body []byte
	if request.Body != nil {
		var err error
		body, err = io.ReadAll(request.Body)
		if err = errors.Join(err, request.Body.Close()); err != nil {
			return nil, fmt.Errorf("read request: %w", err)
		}
	}
	request = request.Clone(request.Context())
	request.Header.Set(RequestIDHeader, rand.Text())
	request.Header.Set(VersionHeader, buildinfo.Get().String())
	if c.token != "" {
		request.Header.Set("Authorization", "Bearer "+c.token)
	}
	current := &call{
		client: c, request: request, body: body,
		outcomes: make(chan outcome, len(c.endpoints)), cancels: map[int]context.CancelCauseFunc{},
	}
	defer current.cancelTransmissions()
	current.transmitRequest(int(c.preferred.Load()))
	return current.waitForResponse(request.Context())
}

func (c *call) waitForResponse(ctx context.Context) (*http.Response, error) {
	probeTimer := time.NewTimer(c.client.timing.probeDelay)
	defer probeTimer.Stop()
	probes := make(chan bool, 1)
	lastReady, lastError, refusalCount, retryIndex := time.Now(), errUnresponsive, 0, 0
	for time.Since(lastReady) < unavailableTimeout {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-probeTimer.C:
			go func(index int) { probes <- c.client.isReady(ctx, index) }(c.latest)
		case isReady := <-probes:
			if isReady && c.cancels[c.latest] != nil {
				lastReady = time.Now()
			} else {
				c.transmitToNext()
			}
			probeTimer.Reset(c.client.timing.probeDelay)
		case result := <-c.outcomes:
			cancel := c.cancels[result.index]
			delete(c.cancels, result.index)
			if result.err == nil {
				c.client.selectNextEndpoint(result)
				result.response.Body = c.client.monitorBody(ctx, result.index, result.response.Body, cancel)
				return result.response, nil
			}
			cancel(nil)
			lastError = result.err
			refusalCount++
			if result.isTransient {
				refusalCount = 0
			}
			if len(c.cancels) == 0 && refusalCount >= len(c.client.endpoints) {
				return nil, fmt.Errorf("no controller is reachable: %w", lastError)
			}
			if result.isTransient || refusalCount >= len(c.client.endpoints) {
				time.Sleep(backoff.GetDelay(retryDelay, c.client.timing.maxRetryDelay, retryIndex))
				retryIndex++
			}
			if result.index == c.latest {
				c.transmitToNext()
			}
		}
	}
	return nil, fmt.Errorf("no controller was ready for %s: %w", unavailableTimeout, lastError)
}

// selectNextEndpoint chooses the endpoint of the calls that follow a successful one.
func (c *failoverClient) selectNextEndpoint(success outcome) {
	index, failoverTime := success.index, c.failoverTime.Load()
	if success.response.Header.Get(FollowerHeader) != "" && (failoverTime == nil || time.Since(*failoverTime) > leaderSearchDelay) {
		index = (index + 1) % len(c.endpoints)
	}
	c.preferred.Store(int32(index)) //nolint:gosec // An index of endpoints.
}

// transmitToNext sends the request to the next endpoint that has no open transmission.
func (c *call) transmitToNext() {
	c.client.failoverTime.Store(new(time.Now()))
	for offset := range c.client.endpoints {
		if index := (c.latest + 1 + offset) % len(c.client.endpoints); c.cancels[index] == nil {
			c.transmitRequest(index)
			return
		}
	}
	// Every transmission is open: probe them in turn.
	c.latest = (c.latest + 1) % len(c.client.endpoints)
}

func (c *call) transmitRequest(index int) {
	ctx, cancel := context.WithCancelCause(c.request.Context())
	c.cancels[index], c.latest = cancel, index
	request := c.request.Clone(ctx)
	endpoint := c.client.endpoints[index]
	request.URL.Scheme, request.URL.Host, request.Host = endpoint.Scheme, endpoint.Host, ""
	request.ContentLength = int64(len(c.body))
	request.GetBody = func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(c.body)), nil }
	request.Body = io.NopCloser(bytes.NewReader(c.body))
	go func() {
		response, err := c.client.transport.RoundTrip(request)
		if err != nil {
			// The cause is not wrapped: Connect replaces an error that matches io.EOF with its own text.
			c.outcomes <- outcome{index: index, err: errors.New(endpoint.Host + ": " + err.Error())}
			return
		}
		if response.StatusCode == http.StatusServiceUnavailable {
			message, _ := io.ReadAll(io.LimitReader(response.Body, 1024))
			_ = response.Body.Close()
			err = fmt.Errorf("%s: %s", endpoint.Host, strings.TrimSpace(string(message)))
			c.outcomes <- outcome{index: index, err: err, isTransient: true}
			return
		}
		c.outcomes <- outcome{index: index, response: response}
	}()
}

// cancelTransmissions closes the connections of the transmissions that were not used.
func (c *call) cancelTransmissions() {
	for _, cancel := range c.cancels {
		cancel(nil)
	}
}

func (c *failoverClient) isReady(ctx context.Context, index int) bool {
	ctx, cancel := context.WithTimeout(ctx, c.timing.probeTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, c.endpoints[index].JoinPath("readyz").String(), nil)
	if err != nil {
		return false
	}
	response, err := c.transport.RoundTrip(request)
	if err != nil {
		return false
	}
	_, _ = io.Copy(io.Discard, response.Body)
	_ = response.Body.Close()
	return response.StatusCode == http.StatusOK
}
