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
	// rejectionTimeout replaces it once a controller has refused the credentials.
	rejectionTimeout = 2 * time.Second
	// After a call has failed over, FollowerHeader is ignored for this long, because the leader may be unreachable.
	leaderSearchDelay = 30 * time.Second
	// A probe on a new TLS connection takes three round trips.
	probeRoundTripCount = 4
	maxProbeTimeout     = 3 * time.Second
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
	// roundTrip is the shortest time.Duration in which a controller has answered, or 0. A slow controller does not raise it.
	roundTrip atomic.Int64
}

func newFailoverClient(transport http.RoundTripper, endpoints []*url.URL, token string, timing failoverTiming) *failoverClient {
	client := &failoverClient{transport: transport, endpoints: endpoints, token: token, timing: timing}
	client.preferred.Store(mathrand.Int32N(int32(len(endpoints)))) //nolint:gosec // Load distribution.
	return client
}

// outcome is the result of one transmission.
type outcome struct {
	index int
	// response is set together with err if the endpoint has refused the credentials.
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
	// rejection is the latest response that has refused the credentials. While tokens are replaced, another endpoint can accept them.
	rejection *http.Response
	// hasRejected has the endpoints that do not get the request again.
	hasRejected map[int]bool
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
		outcomes: make(chan outcome, len(c.endpoints)), cancels: map[int]context.CancelCauseFunc{}, hasRejected: map[int]bool{},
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
	for timeout := unavailableTimeout; time.Since(lastReady) < timeout; {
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
			switch {
			case result.response != nil:
				c.rejection, c.hasRejected[result.index], timeout, lastReady = result.response, true, rejectionTimeout, time.Now()
			case result.isTransient:
				refusalCount = 0
			default:
				refusalCount++
			}
			haveAllRefused := refusalCount+len(c.hasRejected) >= len(c.client.endpoints)
			if len(c.cancels) == 0 && haveAllRefused {
				return c.getFailure(fmt.Errorf("no controller is reachable: %w", lastError))
			}
			if result.isTransient || haveAllRefused {
				time.Sleep(backoff.GetDelay(retryDelay, c.client.timing.maxRetryDelay, retryIndex))
				retryIndex++
			}
			if result.index == c.latest {
				c.transmitToNext()
			}
		}
	}
	return c.getFailure(fmt.Errorf("no controller was ready for %s: %w", unavailableTimeout, lastError))
}

// getFailure returns the result of a call that no endpoint has served.
func (c *call) getFailure(cause error) (*http.Response, error) {
	if c.rejection != nil {
		return c.rejection, nil
	}
	return nil, cause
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
		if index := (c.latest + 1 + offset) % len(c.client.endpoints); c.cancels[index] == nil && !c.hasRejected[index] {
			c.transmitRequest(index)
			return
		}
	}
	// Every transmission is open: probe them in turn.
	for range c.client.endpoints {
		if c.latest = (c.latest + 1) % len(c.client.endpoints); c.cancels[c.latest] != nil {
			return
		}
	}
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
		response, err := c.client.sendRequest(request)
		if err != nil {
			// The cause is not wrapped: Connect replaces an error that matches io.EOF with its own text.
			c.outcomes <- outcome{index: index, err: errors.New(endpoint.Host + ": " + err.Error())}
			return
		}
		result := outcome{index: index, response: response, isTransient: response.StatusCode == http.StatusServiceUnavailable}
		if result.isTransient || response.StatusCode == http.StatusUnauthorized || response.StatusCode == http.StatusForbidden {
			message, _ := io.ReadAll(io.LimitReader(response.Body, 1024))
			_ = response.Body.Close()
			response.Body, result.err = io.NopCloser(bytes.NewReader(message)), fmt.Errorf("%s: %s", endpoint.Host, strings.TrimSpace(string(message)))
		}
		if result.isTransient {
			result.response = nil
		}
		c.outcomes <- result
	}()
}

// cancelTransmissions closes the connections of the transmissions that were not used.
func (c *call) cancelTransmissions() {
	for _, cancel := range c.cancels {
		cancel(nil)
	}
}

// sendRequest measures the round trip.
func (c *failoverClient) sendRequest(request *http.Request) (*http.Response, error) {
	start := time.Now()
	response, err := c.transport.RoundTrip(request)
	for elapsed := max(1, int64(time.Since(start))); err == nil; {
		if known := c.roundTrip.Load(); known != 0 && known <= elapsed || c.roundTrip.CompareAndSwap(known, elapsed) {
			break
		}
	}
	return response, err
}

// isReady probes an endpoint, with a timeout that allows for the round trip. While that is unknown, the probe continues after the timeout, to measure it.
func (c *failoverClient) isReady(ctx context.Context, index int) bool {
	roundTrip := time.Duration(c.roundTrip.Load())
	timeout := min(max(c.timing.probeTimeout, probeRoundTripCount*roundTrip), maxProbeTimeout)
	if roundTrip != 0 {
		return c.sendProbe(ctx, index, timeout)
	}
	result := make(chan bool, 1)
	go func() { result <- c.sendProbe(ctx, index, maxProbeTimeout) }()
	select {
	case isReady := <-result:
		return isReady
	case <-time.After(timeout):
		return false
	}
}

func (c *failoverClient) sendProbe(ctx context.Context, index int, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, c.endpoints[index].JoinPath("readyz").String(), nil)
	if err != nil {
		return false
	}
	response, err := c.sendRequest(request)
	if err != nil {
		return false
	}
	_, _ = io.Copy(io.Discard, response.Body)
	_ = response.Body.Close()
	return response.StatusCode == http.StatusOK
}
