package pg

import (
	"net"
	"strconv"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// ListTargets returns what a connection with config tries, in order. A host has one entry for each of its TLS modes.
func ListTargets(config *pgconn.Config) []*pgconn.FallbackConfig {
	return append([]*pgconn.FallbackConfig{{Host: config.Host, Port: config.Port, TLSConfig: config.TLSConfig}}, config.Fallbacks...)
}

// setTargets is the inverse of ListTargets.
func setTargets(config *pgconn.Config, targets []*pgconn.FallbackConfig) {
	config.Host, config.Port, config.TLSConfig, config.Fallbacks = targets[0].Host, targets[0].Port, targets[0].TLSConfig, targets[1:]
}

func formatAddress(target *pgconn.FallbackConfig) string {
	return net.JoinHostPort(target.Host, strconv.Itoa(int(target.Port)))
}

// SplitHosts returns each host:port of config, and a configuration for it alone.
func SplitHosts(config *pgx.ConnConfig) (hosts []string, configs []*pgx.ConnConfig) {
	targetsByHost := map[string][]*pgconn.FallbackConfig{}
	for _, target := range ListTargets(&config.Config) {
		host := formatAddress(target)
		if targetsByHost[host] == nil {
			hosts = append(hosts, host)
		}
		targetsByHost[host] = append(targetsByHost[host], target)
	}
	for _, host := range hosts {
		single := config.Copy()
		setTargets(&single.Config, targetsByHost[host])
		configs = append(configs, single)
	}
	return hosts, configs
}
