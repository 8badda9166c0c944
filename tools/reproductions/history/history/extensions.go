// TLS, short sessions that cause evictions, and faults that are timed to snapshots.
package main

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

var grpcScheme, bearerToken = "http://", ""

func configureTLS() {
	authority, err := os.ReadFile(clusterDirectory + "/credentials/client/ca.crt")
	requireNoError(err)
	token, err := os.ReadFile(clusterDirectory + "/credentials/client/admin.token")
	requireNoError(err)
	pool := x509.NewCertPool()
	pool.AppendCertsFromPEM(authority)
	grpcScheme, bearerToken = "https://", strings.TrimSpace(string(token))
	httpClient.Transport.(*http.Transport).TLSClientConfig = &tls.Config{RootCAs: pool}
	protocols := new(http.Protocols)
	protocols.SetHTTP2(true)
	grpcClient.Transport = &http.Transport{Protocols: protocols, DisableCompression: true, MaxConnsPerHost: 8, TLSClientConfig: &tls.Config{RootCAs: pool}}
}

func addToken(call *http.Request) {
	if bearerToken != "" {
		call.Header.Set("Authorization", "Bearer "+bearerToken)
	}
}

func pickReadStrategy() string {
	if strings.Contains(*settings, "leases=false") {
		return pickItem("auto", "quorum", "quorum", "leader")
	}
	return pickItem("auto", "auto", "auto", "auto", "auto", "auto", "quorum", "leader", "lease")
}

// runShortSessions writes once with each new client id, and resends random earlier writes.
func runShortSessions() {
	var mutex sync.Mutex
	var resends []func()
	for range time.Tick(10 * time.Millisecond) {
		if stopped.Load() {
			return
		}
		for i := 0; i < *clientRate/100 && inFlightCount.Load() < 10000; i++ {
			startTask(func() {
				clientID := toString(callStream(pickItem(replicas...), "create_client", Object{}, attemptTimeout)["client_id"])
				if clientID == "" {
					return
				}
				request := Object{"event_id": pickItem(eventViews[:8]...).id, "buyer": "b1", "seats": pickSeats(), "ttl_s": 1}
				sendWrite := func() {
					sendAttempt(Attempt{Operation: "create_hold", Gateway: pickGateway(""), ClientID: clientID, Sequence: 1, Transport: "stream"}, request, Object{"client_id": clientID, "sequence": 1})
				}
				mutex.Lock()
				resends = append(resends, sendWrite)
				resendWrite := pickItem(resends...)
				mutex.Unlock()
				sendWrite()
				if drawChance(0.4) {
					resendWrite()
				}
			})
		}
	}
}

func readReplicaLog(gateway int) []byte {
	text, _ := os.ReadFile(fmt.Sprintf("%s/logs/%s.log", clusterDirectory, replicas[gateway].ID))
	return text
}

// waitForLogLine returns the first group of the first match after offset, or "" after timeoutMillis.
func waitForLogLine(gateway, offset int, pattern string, timeoutMillis int) string {
	expression := regexp.MustCompile(pattern)
	for deadline := getTime() + timeoutMillis*1000; getTime() < deadline; sleepMillis(3) {
		if text := readReplicaLog(gateway); len(text) > offset {
			if match := expression.FindSubmatch(text[offset:]); match != nil {
				return string(match[1])
			}
		}
	}
	return ""
}

// waitForSnapshotFile returns the first replica that creates a snapshot file, or -1.
func waitForSnapshotFile(timeoutMillis int) int {
	listFiles := func() []string {
		nested, _ := filepath.Glob(clusterDirectory + "/data/*/snapshot*/*")
		flat, _ := filepath.Glob(clusterDirectory + "/data/*/*snapshot*")
		return append(nested, flat...)
	}
	known := listFiles()
	for deadline := getTime() + timeoutMillis*1000; getTime() < deadline; sleepMillis(2) {
		for _, path := range listFiles() {
			if !slices.Contains(known, path) {
				id, _, _ := strings.Cut(strings.TrimPrefix(path, clusterDirectory+"/data/"), "/")
				return findReplica(id)
			}
		}
	}
	return -1
}

// corruptDataFile overwrites 16 bytes near the start of a log segment, a snapshot or a feed segment.
func corruptDataFile(gateway int) {
	prefix := pickItem("log-", "snapshot-data-", "feed-")
	if paths, _ := filepath.Glob(clusterDirectory + "/data/" + replicas[gateway].ID + "/" + prefix + "0*"); len(paths) > 0 {
		file, err := os.OpenFile(paths[0], os.O_WRONLY, 0)
		requireNoError(err)
		file.WriteAt([]byte("0123456789abcdef"), int64(100+random.Intn(2000)))
		file.Close()
		countFault("corrupt "+prefix, 1)
	}
}

func writeLargeRecords(count int) {
	var group sync.WaitGroup
	for range 40 {
		group.Go(func() {
			for range count / 40 {
				runWrite(findLeader(), "append_record", Object{"data": make([]byte, 60000+random.Intn(5000))})
			}
		})
	}
	group.Wait()
}

func runSnapshotFault(round int) {
	var victims []int
	if round%3 == 0 {
		startTask(func() { writeLargeRecords(400) })
		saver := waitForSnapshotFile(8000)
		if saver < 0 {
			return
		}
		sleepMillis(random.Intn(10))
		countFault("trigger snapshot_save", 1)
		victims = slices.Compact([]int{saver, pickItem(saver, findLeader())})
	} else {
		receiver := pickGateway("")
		outage := pickItem("wipe", "kill", "pause", "isolate", "isolate")
		injectFault(outage, []int{receiver})
		if outage != "wipe" || round < 3 {
			writeLargeRecords(760)
		}
		offset := len(readReplicaLog(receiver))
		restarted := make(chan bool, 1)
		go func() {
			switch outage {
			case "pause":
				sendSignal(syscall.SIGCONT, receiver)
			case "isolate":
				injectFault("heal", nil)
			default:
				injectFault("restart", []int{receiver})
			}
			restarted <- true
		}()
		source := findReplica(waitForLogLine(receiver, offset, `SNAPSHOT_TRANSFER_STARTED.* from ([a-z]+-\d)`, 7000))
		<-restarted
		if source >= 0 {
			if drawChance(0.4) && waitForLogLine(receiver, offset, `(SNAPSHOT_INSTALLED)`, 15000) != "" {
				countFault("trigger snapshot_install", 1)
			} else {
				countFault("trigger snapshot_transfer", 1)
				sleepMillis(random.Intn(200))
			}
			victims = slices.Compact(pickItem([]int{receiver}, []int{source}, []int{findLeader()}, []int{receiver, source}, []int{receiver, findLeader()}))
		}
	}
	if len(victims) > 0 && drawChance(0.25) {
		sendSignal(syscall.SIGSTOP, victims...)
		sleepMillis(pickItem(800, 3500))
		sendSignal(syscall.SIGCONT, victims...)
	} else if len(victims) > 0 {
		sendSignal(syscall.SIGKILL, victims...)
		injectFault("restart", victims)
	}
	sleepMillis(700)
	waitUntilAllVoters(90)
}
