// Command etcd_cluster runs three etcd members on loopback, and injects faults into them.
//
// Its arguments are a data directory and a first port P. The members serve clients on P to P+2 and peers on P+3 to P+5.
// Port P+6 serves GET /ready, /partition/INDEX, /reconnect/INDEX and /fill.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3client"
)

const (
	memberCount = 3
	quotaBytes  = 16 << 20
)

func getURLs(port int) []url.URL {
	return []url.URL{{Scheme: "http", Host: fmt.Sprintf("127.0.0.1:%d", port)}}
}

func startMembers(directory string, firstPort int) []*etcdserver.EtcdServer {
	var peers []string
	for index := range memberCount {
		peers = append(peers, fmt.Sprintf("member-%d=%s", index, &getURLs(firstPort + memberCount + index)[0]))
	}
	var members []*etcdserver.EtcdServer
	for index := range memberCount {
		config := embed.NewConfig()
		config.Name = fmt.Sprintf("member-%d", index)
		config.Dir, config.InitialCluster = filepath.Join(directory, config.Name), strings.Join(peers, ",")
		config.ListenClientUrls, config.ListenPeerUrls = getURLs(firstPort+index), getURLs(firstPort+memberCount+index)
		config.AdvertiseClientUrls, config.AdvertisePeerUrls = config.ListenClientUrls, config.ListenPeerUrls
		config.QuotaBackendBytes, config.UnsafeNoFsync, config.LogLevel = quotaBytes, true, "error"
		member, err := embed.StartEtcd(config)
		if err != nil {
			log.Fatal(err)
		}
		members = append(members, member.Server)
	}
	for _, member := range members {
		<-member.ReadyNotify()
	}
	return members
}

// exhaustQuota writes keys of another application until etcd has raised its NOSPACE alarm.
func exhaustQuota(ctx context.Context, member *etcdserver.EtcdServer) error {
	client := v3client.New(member)
	for index := 0; ctx.Err() == nil; index++ {
		_, err := client.Put(ctx, fmt.Sprintf("/other/%d", index), strings.Repeat("x", 1<<20))
		if errors.Is(err, rpctypes.ErrNoSpace) {
			for _, alarm := range member.Alarms() {
				if alarm.Alarm == etcdserverpb.AlarmType_NOSPACE {
					return nil
				}
			}
		}
		time.Sleep(20 * time.Millisecond)
	}
	return ctx.Err()
}

func main() {
	firstPort, err := strconv.Atoi(os.Args[2])
	if err != nil {
		log.Fatal(err)
	}
	members := startMembers(os.Args[1], firstPort)
	http.HandleFunc("/ready", func(http.ResponseWriter, *http.Request) {})
	http.HandleFunc("/fill", func(response http.ResponseWriter, request *http.Request) {
		if err := exhaustQuota(request.Context(), members[0]); err != nil {
			http.Error(response, err.Error(), http.StatusInternalServerError)
		}
	})
	http.HandleFunc("/{action}/{index}", func(_ http.ResponseWriter, request *http.Request) {
		index, _ := strconv.Atoi(request.PathValue("index"))
		changeLink := (*etcdserver.EtcdServer).MendPeer
		if request.PathValue("action") == "partition" {
			changeLink = (*etcdserver.EtcdServer).CutPeer
		}
		for _, peer := range members {
			if peer != members[index] {
				changeLink(peer, members[index].MemberID())
				changeLink(members[index], peer.MemberID())
			}
		}
	})
	log.Fatal(http.ListenAndServe(getURLs(firstPort + 2*memberCount)[0].Host, nil))
}
