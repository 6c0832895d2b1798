package main

import (
	"os"
	"time"

	"github.com/spf13/cobra"
	"go.etcd.io/etcd/client/pkg/v3/types"

	"github.com/cellshift/cellshift/internal/apiclient"
	"github.com/cellshift/cellshift/internal/controller"
	"github.com/cellshift/cellshift/internal/controller/authority/member"
)

func newControllerCommand() *cobra.Command {
	var config controller.Config
	var peers string
	cmd := &cobra.Command{
		Use:   "controller",
		Short: "Run a controller: the routing authority, the scheduler, the API and the dashboard",
		Long: `Run a controller. Three or five of them form the routing authority, on embedded etcd.

Environment:
  CELLSHIFT_TOKEN        the operator token (required)
  CELLSHIFT_READ_TOKEN   a token that can only read, for dashboards and direct clients
  CELLSHIFT_ROUTER_TOKEN if set, routers use it instead of the read token, which
                         then cannot send login and latency reports
  CELLSHIFT_MOVER_TOKEN  if set, the only token that receives the cells' DSNs
  CELLSHIFT_BACKUP_KEY   encrypts backups (default: the operator token)
  CELLSHIFT_TLS_CA, CELLSHIFT_TLS_CERT, CELLSHIFT_TLS_KEY
                         PEM files for mutual TLS on the API and between the peers`,
		Example: `  cellshift controller --name c1 --data-dir /var/lib/cellshift \
    --listen 10.0.0.1:7400 --peer-listen 10.0.0.1:7401 \
    --peers c1=https://10.0.0.1:7401,c2=https://10.0.0.2:7401,c3=https://10.0.0.3:7401`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if (config.DataDirectory == "") == (len(config.Etcd.Endpoints) == 0) {
				return newUsageError("give either --data-dir or --etcd-endpoints")
			}
			if min(config.ElectionTimeout, config.CutoverTimeout) < 100*time.Millisecond {
				return newUsageError("--election-timeout and --cutover-timeout must be at least 100ms")
			}
			if peers != "" {
				config.Peers, err = types.NewURLsMap(peers)
				if err != nil {
					return newUsageError("--peers: %v", err)
				}
			}
			config.Tokens = controller.Tokens{
				Operator: os.Getenv("CELLSHIFT_TOKEN"), ReadOnly: os.Getenv("CELLSHIFT_READ_TOKEN"), Mover: os.Getenv("CELLSHIFT_MOVER_TOKEN"),
				Router: os.Getenv("CELLSHIFT_ROUTER_TOKEN"),
			}
			config.BackupKey, config.TLS = os.Getenv("CELLSHIFT_BACKUP_KEY"), apiclient.GetTLSFilesFromEnvironment()
			return controller.Run(cmd.Context(), config)
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&config.Name, "name", "controller-1", "this controller's name in --peers")
	flags.StringVar(&config.DataDirectory, "data-dir", "", "directory of the embedded etcd member")
	flags.StringVar(&config.ListenAddress, "listen", "127.0.0.1:7400", "address of the API, the dashboard, health checks and metrics")
	flags.StringVar(&config.PeerListenAddress, "peer-listen", "127.0.0.1:7401", "IP address and port for the other controllers")
	flags.StringVar(&peers, "peers", "", "every controller as NAME=URL, separated by commas (default: this one alone)")
	flags.StringSliceVar(&config.PeerHosts, "peer-hosts", nil, "admit only peers whose certificate is valid for one of these hosts (default: any certificate of the CA)")
	flags.BoolVar(&config.AllowsInsecurePeers, "insecure-peers", false, "serve the peer port beyond loopback without TLS, and so without authentication")
	flags.DurationVar(&config.ElectionTimeout, "election-timeout", member.DefaultElectionTimeout, "silence after which etcd elects another leader; at least 10 round trips")
	flags.DurationVar(&config.CutoverTimeout, "cutover-timeout", controller.DefaultCutoverTimeout, "shortest time after which the controllers finish a mover's cutover attempt")
	flags.StringSliceVar(&config.Etcd.Endpoints, "etcd-endpoints", nil, "URLs of an external etcd, in place of the embedded one")
	flags.StringVar(&config.Etcd.Prefix, "etcd-prefix", "/cellshift/", "prefix of every key in the external etcd")
	flags.StringVar(&config.Etcd.TLS.CA, "etcd-ca", "", "PEM file of the CA of the external etcd")
	flags.StringVar(&config.Etcd.TLS.Certificate, "etcd-cert", "", "PEM file of the client certificate for the external etcd")
	flags.StringVar(&config.Etcd.TLS.Key, "etcd-key", "", "PEM file of that certificate's key")
	return cmd
}
