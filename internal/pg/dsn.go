package pg

import (
	"net/url"
	"regexp"
	"slices"
	"strings"

	"github.com/cellshift/cellshift/internal/domain"
)

var (
	// urlPattern splits a URL into scheme, credentials, hosts, path and query. net/url rejects some lists of hosts.
	urlPattern     = regexp.MustCompile(`^(postgres(?:ql)?://)([^/?]*@)?([^/?]*)([^?]*)\??(.*)$`)
	keywordPattern = regexp.MustCompile(`(\w+)\s*=\s*('(?:\\.|[^'\\])*'|(?:\\.|[^\s\\])*)`)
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
