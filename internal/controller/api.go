package controller

import (
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"net/http"
	"path"
	"strings"
	"time"

	"connectrpc.com/connect"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/api/cellshift/v1/cellshiftv1connect"
	"github.com/cellshift/cellshift/internal/apiclient"
	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/controller/connquota"
	"github.com/cellshift/cellshift/internal/controller/fleet"
)

// MaxRequestBytes admits the backup of a large fleet. It applies after the token is checked.
const MaxRequestBytes = 512 << 20

const (
	routePath    = "/" + cellshiftv1connect.RouteServiceName + "/"
	workPath     = "/" + cellshiftv1connect.WorkServiceName + "/"
	operatorPath = "/" + cellshiftv1connect.OperatorServiceName + "/"
)

var servicePaths = []string{routePath, workPath, operatorPath}

type role string

const (
	roleOperator role = "operator"
	roleReadOnly role = "read-only"
	roleMover    role = "mover"
	roleRouter   role = "router"
)

// caller describes the request that a context belongs to.
type caller struct {
	role                            role
	description, requestID, version string
	arrivalTime                     time.Time
}

type callerKey struct{}

func getCaller(ctx context.Context) caller {
	current, _ := ctx.Value(callerKey{}).(caller)
	return current
}

func (c *controller) newAPIHandler() *http.ServeMux {
	options := connect.WithHandlerOptions(
		connect.WithReadMaxBytes(MaxRequestBytes), connect.WithInterceptors(errorInterceptor{}), connect.WithCompressMinBytes(1<<16))
	mux := http.NewServeMux()
	mount := func(path string, handler http.Handler) { mux.Handle(path, c.authorizeRequests(handler)) }
	mount(cellshiftv1connect.NewRouteServiceHandler(routeService{c}, options))
	mount(cellshiftv1connect.NewWorkServiceHandler(workService{c}, options))
	mount(cellshiftv1connect.NewOperatorServiceHandler(operatorService{c}, options,
		connect.WithInterceptors(connect.UnaryInterceptorFunc(c.refuseChangesOnFullDisk), connect.UnaryInterceptorFunc(c.interceptOperator))))
	return mux
}

func (c *controller) authorizeRequests(next http.Handler) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		tokenRole := c.config.Tokens.getRole(request.Header.Get("Authorization"))
		description := string(tokenRole)
		switch {
		case request.TLS != nil && len(request.TLS.VerifiedChains) == 0:
			writeError(response, request, connect.NewError(connect.CodeUnauthenticated, errors.New("a client certificate is required: set CELLSHIFT_TLS_CERT and CELLSHIFT_TLS_KEY")))
			return
		case tokenRole == "":
			writeError(response, request, connect.NewError(connect.CodeUnauthenticated, errors.New("the token is missing or wrong: set CELLSHIFT_TOKEN")))
			return
		case !c.config.Tokens.isPermitted(tokenRole, request.URL.Path):
			writeError(response, request, connect.NewError(connect.CodePermissionDenied, errors.New("the "+string(tokenRole)+" token cannot call "+path.Base(request.URL.Path))))
			return
		case request.URL.Path == cellshiftv1connect.RouteServiceRenewSharesProcedure && !c.fleet.Quotas.IsActive():
			// The client tries its next endpoint. Behind a load balancer, only a new connection reaches another controller.
			response.Header().Set("Connection", "close")
			http.Error(response, connquota.ErrNotCoordinator.Error(), http.StatusServiceUnavailable)
			return
		case request.TLS != nil:
			description += " " + request.TLS.PeerCertificates[0].Subject.CommonName
		}
		if strings.HasPrefix(request.URL.Path, workPath) && c.store.IsFollower() {
			response.Header().Set(apiclient.FollowerHeader, "true")
		}
		current := caller{
			role: tokenRole, description: description + " " + request.RemoteAddr, requestID: request.Header.Get(apiclient.RequestIDHeader), arrivalTime: time.Now(),
			version: request.Header.Get(apiclient.VersionHeader),
		}
		next.ServeHTTP(response, request.WithContext(context.WithValue(request.Context(), callerKey{}, current)))
	})
}

// getRole returns "" unless authorization holds one of the tokens.
func (tokens Tokens) getRole(authorization string) role {
	presented := sha256.Sum256([]byte(authorization))
	for candidate, token := range map[role]string{roleOperator: tokens.Operator, roleReadOnly: tokens.ReadOnly, roleMover: tokens.Mover, roleRouter: tokens.Router} {
		if expected := sha256.Sum256([]byte("Bearer " + token)); token != "" && subtle.ConstantTimeCompare(presented[:], expected[:]) == 1 {
			return candidate
		}
	}
	return ""
}

func (tokens Tokens) isPermitted(tokenRole role, procedure string) bool {
	switch {
	case strings.HasPrefix(procedure, workPath):
		return tokenRole == roleMover || (tokenRole == roleOperator && tokens.Mover == "")
	case procedure == cellshiftv1connect.RouteServiceReportLoginsProcedure || procedure == cellshiftv1connect.RouteServiceReportLatencyProcedure ||
		procedure == cellshiftv1connect.RouteServiceRenewSharesProcedure:
		// A report can delay a cutover, slow a copy, or take other routers' connections.
		return tokenRole == roleRouter || tokenRole == roleOperator || (tokenRole == roleReadOnly && tokens.Router == "")
	case strings.HasPrefix(procedure, routePath):
		return true
	default:
		return tokenRole == roleOperator || ((tokenRole == roleReadOnly || tokenRole == roleRouter) && isReadOnly(procedure))
	}
}

func (operatorService) GetAccess(ctx context.Context, _ *cellshiftv1.GetAccessRequest) (*cellshiftv1.GetAccessResponse, error) {
	return &cellshiftv1.GetAccessResponse{ReadOnly: getCaller(ctx).role != roleOperator}, nil
}

func isReadOnly(procedure string) bool {
	method := path.Base(procedure)
	return strings.HasPrefix(method, "Get") || strings.HasPrefix(method, "List") || strings.HasPrefix(method, "Watch")
}

func writeError(response http.ResponseWriter, request *http.Request, err error) {
	if errors.Is(err, authority.ErrUnavailable) {
		// A stream reports its errors in the body, and clients fail over by the status.
		http.Error(response, err.Error(), http.StatusServiceUnavailable)
		return
	}
	_ = connect.NewErrorWriter().Write(response, request, err) // Fails only if the client has disconnected.
}

// errorInterceptor gives each class of error its code.
type errorInterceptor struct{}

func (errorInterceptor) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		response, err := next(ctx, request)
		return response, addErrorCode(err)
	}
}

func (errorInterceptor) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, conn connect.StreamingHandlerConn) error {
		return addErrorCode(next(ctx, conn))
	}
}

func (errorInterceptor) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

var errorCodes = []struct {
	class error
	code  connect.Code
}{
	{authority.ErrUnavailable, connect.CodeUnavailable},
	{authority.ErrNotFound, connect.CodeNotFound},
	{authority.ErrInvalidArgument, connect.CodeInvalidArgument},
	{authority.ErrInvalidState, connect.CodeFailedPrecondition},
	{authority.ErrSuperseded, connect.CodeFailedPrecondition},
	{authority.ErrTryLater, connect.CodeAborted},
	{connquota.ErrNotCoordinator, connect.CodeUnavailable},
	// Not UNAVAILABLE, which would make the client try every controller.
	{fleet.ErrUnreachable, connect.CodeAborted},
}

func addErrorCode(err error) error {
	for _, entry := range errorCodes {
		if errors.Is(err, entry.class) {
			return connect.NewError(entry.code, err)
		}
	}
	return err
}
