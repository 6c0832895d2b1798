// Package apiclient connects to the controllers' API, and fails over between them.
package apiclient

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"strings"
	"time"

	"connectrpc.com/connect"
	"go.etcd.io/etcd/client/pkg/v3/transport"

	"github.com/cellshift/cellshift/api/cellshift/v1/cellshiftv1connect"
)

// RequestIDHeader is the same on every transmission of one call, so that a
// controller can recognize a call that another controller has already applied.
const RequestIDHeader = "Cellshift-Request-Id"

// VersionHeader has the release of the calling process.
const VersionHeader = "Cellshift-Version"

// FollowerHeader in a response makes the client send its next call to another controller. A mover
// thus finds the leader, whose commit of a cutover takes one round trip less.
const FollowerHeader = "Cellshift-Follower"

// placeholderURL is replaced by an endpoint's URL on each transmission.
const placeholderURL = "http://controller"

// TLSFiles names PEM files. CA verifies the peer; Certificate and Key identify this process.
type TLSFiles struct {
	CA, Certificate, Key string
}

// Config locates the controllers and holds the credentials.
type Config struct {
	Endpoints []string
	Token     string
	TLS       TLSFiles
	// WrapConn, if not nil, replaces each new TCP connection.
	WrapConn func(net.Conn) net.Conn
}

// GetTLSFilesFromEnvironment reads CELLSHIFT_TLS_CA, CELLSHIFT_TLS_CERT and CELLSHIFT_TLS_KEY.
func GetTLSFilesFromEnvironment() TLSFiles {
	return TLSFiles{
		CA:          os.Getenv("CELLSHIFT_TLS_CA"),
		Certificate: os.Getenv("CELLSHIFT_TLS_CERT"),
		Key:         os.Getenv("CELLSHIFT_TLS_KEY"),
	}
}

// ConfigFromEnvironment reads CELLSHIFT_ENDPOINTS, CELLSHIFT_TOKEN and the TLS variables.
func ConfigFromEnvironment() (Config, error) {
	config := Config{
		Endpoints: strings.FieldsFunc(os.Getenv("CELLSHIFT_ENDPOINTS"), func(r rune) bool { return r == ',' || r == ' ' }),
		Token:     os.Getenv("CELLSHIFT_TOKEN"),
		TLS:       GetTLSFilesFromEnvironment(),
	}
	if len(config.Endpoints) == 0 {
		return Config{}, errors.New("CELLSHIFT_ENDPOINTS is not set: export the controllers' URLs, separated by commas")
	}
	return config, nil
}

// Client holds one generated client per service. It is safe for concurrent use.
type Client struct {
	Work     cellshiftv1connect.WorkServiceClient
	Routes   cellshiftv1connect.RouteServiceClient
	Operator cellshiftv1connect.OperatorServiceClient
	// Coordinator is Routes for RenewShares. It selects its controller separately, so that the other calls stay distributed.
	Coordinator cellshiftv1connect.RouteServiceClient
	// Reports is Routes for a router's other periodic calls. Like Coordinator, it takes about a second to leave a paused controller.
	Reports cellshiftv1connect.RouteServiceClient

	httpTransport *http.Transport
}

// New returns a client without connecting. A call goes to the next controller when
// one refuses connections, has no quorum or stops responding. A stream ends with
// an error in those cases, and the next call selects another controller.
func New(config Config) (*Client, error) {
	if len(config.Endpoints) == 0 {
		return nil, errors.New("no controller endpoint is configured")
	}
	tlsConfig, err := loadTLSConfig(config.TLS)
	if err != nil {
		return nil, err
	}
	endpoints := make([]*url.URL, len(config.Endpoints))
	for index, text := range config.Endpoints {
		endpoints[index], err = parseEndpoint(text, config.TLS)
		if err != nil {
			return nil, err
		}
	}
	httpTransport := &http.Transport{
		DialContext:         config.dialController,
		TLSClientConfig:     tlsConfig,
		TLSHandshakeTimeout: 5 * time.Second,
		MaxIdleConnsPerHost: 64,
		IdleConnTimeout:     time.Minute,
		DisableCompression:  true,
	}
	failover := newFailoverClient(httpTransport, endpoints, config.Token, urgentTiming)
	// Messages are small or sent once, so compression would only add latency.
	uncompressed := connect.WithAcceptCompression("gzip", nil, nil)
	newReportClient := func() cellshiftv1connect.RouteServiceClient {
		return cellshiftv1connect.NewRouteServiceClient(newFailoverClient(httpTransport, endpoints, config.Token, reportTiming), placeholderURL, uncompressed)
	}
	return &Client{
		Work:          cellshiftv1connect.NewWorkServiceClient(failover, placeholderURL, uncompressed),
		Routes:        cellshiftv1connect.NewRouteServiceClient(failover, placeholderURL, uncompressed),
		Operator:      cellshiftv1connect.NewOperatorServiceClient(failover, placeholderURL, uncompressed),
		Coordinator:   newReportClient(),
		Reports:       newReportClient(),
		httpTransport: httpTransport,
	}, nil
}

func (c Config) dialController(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := (&net.Dialer{Timeout: 3 * time.Second, KeepAlive: 15 * time.Second}).DialContext(ctx, network, address)
	if err == nil && c.WrapConn != nil {
		conn = c.WrapConn(conn)
	}
	return conn, err
}

// Close closes the idle connections.
func (c *Client) Close() {
	c.httpTransport.CloseIdleConnections()
}

func parseEndpoint(text string, files TLSFiles) (*url.URL, error) {
	usesTLS := files != TLSFiles{}
	if !strings.Contains(text, "://") {
		if usesTLS {
			text = "https://" + text
		} else {
			text = "http://" + text
		}
	}
	endpoint, err := url.Parse(text)
	if err != nil || endpoint.Host == "" || (endpoint.Scheme != "http" && endpoint.Scheme != "https") {
		return nil, fmt.Errorf("endpoint %q is not an http or https URL", text)
	}
	if usesTLS && endpoint.Scheme == "http" {
		return nil, fmt.Errorf("endpoint %q must use https, because TLS files are configured", text)
	}
	return endpoint, nil
}

func loadTLSConfig(files TLSFiles) (*tls.Config, error) {
	info := transport.TLSInfo{TrustedCAFile: files.CA, CertFile: files.Certificate, KeyFile: files.Key}
	config, err := info.ClientConfig()
	if err != nil {
		return nil, fmt.Errorf("load TLS files: %w", err)
	}
	config.NextProtos = nil // The transport speaks HTTP/1.1.
	return config, nil
}
