// Starts a local cluster, records clients' requests under faults, and checks the record.
// The working directory must be a checkout. Exit code: 0 if all checks pass, 1 for a violation, 2 if the set-up failed.
package main

import (
	"bufio"
	"encoding/gob"
	"flag"
	"fmt"
	"math/rand"
	"os"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

var (
	seed                 = flag.Int64("seed", 1, "seed of the workload and the faults")
	rate                 = flag.Int("rate", 3000, "operations per second")
	largeRecordRate      = flag.Int("large-records", 8, "records of about 60 kB per second; they cause snapshots")
	sendsBursts          = flag.Bool("bursts", false, "sends the large records of each 30 s within 3 s")
	durationSeconds      = flag.Int("duration", 120, "seconds of random faults")
	changeIntervalMillis = flag.Int("change-interval", 2500, "mean milliseconds between operators' changes; 0 for none")
	faultKinds           = flag.String("faults", "kill,kill,terminate,wipe,rollback,pause,pause,pause_many,kill_many,split,isolate,partial,partial,slow,slow", "kinds of random faults")
	script               = flag.String("script", "", "fixed scenario instead of random faults; see runScript")
	topology             = flag.String("topology", "topologies/paired.yaml", "topology file")
	outputDirectory      = flag.String("output", "", "directory for the cluster and the record")
	replayFile           = flag.String("replay", "", "checks this record instead of running a cluster")
	plantsAnomalies      = flag.Bool("plant", false, "tests the checker on planted anomalies")
	dumpsRecord          = flag.Bool("dump", false, "prints the record as JSON lines")
	secure               = flag.Bool("secure", false, "uses TLS and tokens on all ports")
	settings             = flag.String("set", "", "replica settings as KEY=VALUE, separated by spaces")
	clientRate           = flag.Int("client-rate", 0, "new client ids per second, each with one write and late resends; they cause evictions")
	timesToSnapshots     = flag.Bool("snapshot-faults", false, "times each fault to a snapshot or its transfer")
	startTime            = time.Now()
	loggedViolations     atomic.Int64
)

func getTime() int { return int(time.Since(startTime).Microseconds()) }
func logLine(format string, arguments ...any) {
	if strings.HasPrefix(format, "VIOLATION") {
		loggedViolations.Add(1)
	}
	fmt.Printf("%8.3f %s\n", float64(getTime())/1e6, fmt.Sprintf(format, arguments...))
}
func requireNoError(err error) {
	if err != nil {
		fmt.Println("SET-UP FAILED:", err)
		os.Exit(2)
	}
}

// readFinalFeeds reads the whole feed through every replica, and keeps the longest as the reference.
func readFinalFeeds() {
	readFeed := func(gateway int, keepsEntries bool) {
		from := 1
		if keepsEntries {
			from = len(history.Feed) + 1
		}
		for failureCount := 0; failureCount < 8; {
			page := sendAttempt(Attempt{Operation: "read_log", Gateway: gateway, Transport: "unary"}, Object{"from": from, "limit": 10000}, nil)
			if page["outcome"] != "ok" {
				failureCount++
				continue
			}
			for _, entry := range toList(page["entries"]) {
				if keepsEntries {
					history.Feed = append(history.Feed, encodeJSON(entry))
				}
			}
			if from = toInt(page["next_index"]); from > toInt(page["index"]) {
				return
			}
		}
		logLine("VIOLATION F2: the feed is not readable from index %d through %s", from, replicas[gateway].ID)
	}
	var group sync.WaitGroup
	for gateway := range replicas {
		group.Go(func() { readFeed(gateway, gateway == 0) })
	}
	group.Wait()
	readFeed(0, true)
}

func recordHistory() History {
	loadSchema()
	history.StartUnixMicros, clusterDirectory = int(startTime.UnixMicro()), *outputDirectory+"/cluster"
	arguments := []string{"cluster", "up", "--dir", clusterDirectory, "--base-port", os.Getenv("BASE_PORT"), "--topology", *topology}
	for _, setting := range strings.Fields(*settings) {
		arguments = append(arguments, "--set", setting)
	}
	if *secure {
		arguments = append(arguments, "--secure")
	}
	requireNoError(runSunlog(arguments...))
	if *secure {
		configureTLS()
	}
	replicas = readClusterFile()
	for gateway, replica := range replicas {
		history.Replicas = append(history.Replicas, replica.ID)
		regions = slices.Compact(append(regions, replica.Region))
		go pollStatus(gateway)
	}
	setUpWorkload()
	startTask(runWorkload)
	startTask(runShortSessions)
	sleepMillis(6000)
	if *script != "" {
		runScript(*script)
	} else {
		kinds := strings.Split(*faultKinds, ",")
		rand.New(rand.NewSource(*seed)).Shuffle(len(kinds), func(i, j int) { kinds[i], kinds[j] = kinds[j], kinds[i] })
		for round, end := 0, getTime()+*durationSeconds*1e6; getTime() < end && loggedViolations.Load() == 0; round++ {
			if *timesToSnapshots {
				runSnapshotFault(round)
			} else {
				runRandomFault(kinds[round%len(kinds)])
			}
		}
	}
	stopped.Store(true)
	logLine("load stopped")
	inFlight.Wait()
	readFinalFeeds()
	historyMutex.Lock()
	logLine("record complete")
	file, err := os.Create(*outputDirectory + "/history.gob")
	requireNoError(err)
	requireNoError(gob.NewEncoder(file).Encode(history))
	file.Close()
	return history
}

func main() {
	flag.Parse()
	debug.SetGCPercent(200)
	debug.SetMemoryLimit(4 << 30)
	random = rand.New(&lockedSource{source: rand.NewSource(*seed)})
	var record History
	var shutdown sync.WaitGroup
	if *replayFile == "" {
		record = recordHistory()
		shutdown.Go(func() { runSunlog("cluster", "down", "--dir", clusterDirectory) })
	} else {
		file, err := os.Open(*replayFile)
		requireNoError(err)
		requireNoError(gob.NewDecoder(bufio.NewReader(file)).Decode(&record))
	}
	if *dumpsRecord {
		output := bufio.NewWriter(os.Stdout)
		for _, attempt := range record.Attempts {
			fmt.Fprintf(output, "%.4f %.4f %s %s %s/%d change=%d index=%d %s %s %s %s\n", float64(attempt.Start)/1e6, float64(attempt.End)/1e6, record.Replicas[attempt.Gateway], attempt.Transport, attempt.ClientID, attempt.Sequence, attempt.ChangeID, attempt.Index, attempt.Strategy, attempt.Request, attempt.Answer, attempt.Message)
		}
		fmt.Fprintln(output, strings.Join(record.Feed, "\n"))
		output.Flush()
		return
	}
	if *plantsAnomalies {
		os.Exit(testPlantedAnomalies(record))
	}
	violations := checkHistory(record, true)
	shutdown.Wait()
	if len(violations) > 0 || loggedViolations.Load() > 0 {
		fmt.Println("VERDICT: violations", violations, "and", loggedViolations.Load(), "logged during the run")
		os.Exit(1)
	}
	fmt.Println("VERDICT: no violation")
}
