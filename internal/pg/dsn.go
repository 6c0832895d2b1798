package pg

import (
	"errors"
	"fmt"
	"net"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/cellshift/cellshift/internal/domain"
)

var (
	// urlPattern splits a URL into scheme, credentials, hosts, path and query. net/url rejects some lists of hosts.
	urlPattern     = regexp.MustCompile(`^(postgres(?:ql)?://)([^/?]*@)?([^/?]*)([^?]*)\??(.*)$`)
	keywordPattern = regexp.MustCompile(`([\w.]+)\s*=\s*('(?:\\.|[^'\\])*'|(?:\\.|[^\s\\])*)`)
	escapePattern  = regexp.MustCompile(`\\(.)`)
	keywordEscaper = strings.NewReplacer(`'`, `\'`, `\`, `\\`)
)

// ReplaceDatabase keeps every other part of dsn.
func ReplaceDatabase(dsn domain.DSN, database string) domain.DSN {
	dsn = removeParameters(dsn, "dbname", "database")
	parts := urlPattern.FindStringSubmatch(string(dsn))
	if parts == nil {
		return dsn + domain.DSN(" dbname='"+keywordEscaper.Replace(database)+"'")
	}
	parts[4] = "/" + url.PathEscape(database)
	return joinURL(parts)
}

// ReplaceLogin returns dsn without its own credentials. user and password must need no quoting. database is
// explicit because the default is the user's name.
func ReplaceLogin(dsn domain.DSN, user, password, database string) domain.DSN {
	dsn = ReplaceDatabase(removeParameters(dsn, "user", "password"), database)
	parts := urlPattern.FindStringSubmatch(string(dsn))
	if parts == nil {
		return dsn + domain.DSN(" user="+user+" password="+password)
	}
	parts[2] = user + ":" + password + "@"
	return joinURL(parts)
}

func joinURL(parts []string) domain.DSN {
	return domain.DSN(strings.TrimSuffix(strings.Join(parts[1:5], "")+"?"+parts[5], "?"))
}

func removeParameters(dsn domain.DSN, names ...string) domain.DSN {
	isRemoved := func(parameter string) bool {
		name, _, _ := strings.Cut(parameter, "=")
		return slices.Contains(names, strings.TrimSpace(name))
	}
	parts := urlPattern.FindStringSubmatch(string(dsn))
	if parts == nil {
		return domain.DSN(strings.Join(slices.DeleteFunc(keywordPattern.FindAllString(string(dsn), -1), isRemoved), " "))
	}
	parts[5] = strings.Join(slices.DeleteFunc(strings.Split(parts[5], "&"), isRemoved), "&")
	return joinURL(parts)
}

// ParseParameters returns the keywords of dsn, or the query of a URL.
func ParseParameters(dsn domain.DSN) url.Values {
	if parts := urlPattern.FindStringSubmatch(string(dsn)); parts != nil {
		parameters, _ := url.ParseQuery(parts[5]) // pgx also ignores a malformed parameter.
		return parameters
	}
	parameters := url.Values{}
	for _, match := range keywordPattern.FindAllStringSubmatch(string(dsn), -1) {
		parameters.Set(match[1], escapePattern.ReplaceAllString(strings.TrimSuffix(strings.TrimPrefix(match[2], "'"), "'"), "$1"))
	}
	return parameters
}

// GetRequiredTLS returns the sslmode and sslrootcert of dsn, or empty strings if it allows a connection without TLS.
func GetRequiredTLS(dsn domain.DSN) (mode, rootCertificate string) {
	parameters := ParseParameters(dsn)
	getLast := func(name string) string { return append([]string{""}, parameters[name]...)[len(parameters[name])] }
	switch mode, rootCertificate = getLast("sslmode"), getLast("sslrootcert"); {
	case rootCertificate == "system":
		return "verify-full", rootCertificate
	case mode == "require" || mode == "verify-ca" || mode == "verify-full":
		return mode, rootCertificate
	default:
		return "", ""
	}
}

// CheckDSN validates a DSN that a user has entered. Each host must come from dsn or from its service,
// because the default, PGHOST or the local Unix socket, can belong to another server.
func CheckDSN(dsn domain.DSN) error {
	config, err := ParseConfig(dsn)
	if err != nil {
		return err
	}
	namedHosts, hasService := listNamedHosts(dsn), ParseParameters(dsn).Has("service")
	for _, target := range ListTargets(&config.Config) {
		network, _ := pgconn.NetworkAddress(target.Host, target.Port)
		if target.Host == "" || !slices.Contains(namedHosts, target.Host) && (!hasService || network == "unix") {
			return errors.New("DSN has no host: expected postgres://USER@HOST:PORT/DATABASE, or keyword/value pairs with host=HOST")
		}
	}
	return nil
}

func listNamedHosts(dsn domain.DSN) []string {
	hosts := strings.Split(ParseParameters(dsn).Get("host"), ",")
	if parts := urlPattern.FindStringSubmatch(string(dsn)); parts != nil {
		for address := range strings.SplitSeq(parts[3], ",") {
			if host, _, err := net.SplitHostPort(address); err == nil {
				address = host
			}
			host, _ := url.PathUnescape(strings.Trim(address, "[]")) // ParseConfig refuses a malformed escape.
			hosts = append(hosts, host)
		}
	}
	return hosts
}

// RedactParseError replaces an error of pgx's parser, whose message can quote the password. It keeps
// the cause only if that concerns the TLS or service files. subject names the connection string.
func RedactParseError(err error, subject, expectedForm string) error {
	if failure, ok := errors.AsType[*pgconn.ParseConfigError](err); ok {
		redacted := *failure
		redacted.ConnString = ""
		_, cause, _ := strings.Cut(redacted.Error(), ": ")
		if strings.HasPrefix(cause, "failed to configure TLS") || strings.HasPrefix(cause, "failed to read service") {
			return fmt.Errorf("%s: %s", subject, cause)
		}
	}
	return fmt.Errorf("%s is not a valid %s", subject, expectedForm)
}
