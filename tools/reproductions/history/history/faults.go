// Fault schedules. Signals go only to the pids in this run's cluster.json.
package main

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"syscall"
)

var clusterDirectory string

func runSunlog(arguments ...string) error {
	output, err := exec.Command("./sunlog", arguments...).CombinedOutput()
	if err != nil {
		logLine("sunlog %v failed: %s", arguments, output)
	}
	return err
}

func readClusterFile() []*Replica {
	var cluster struct{ Replicas []*Replica }
	text, err := os.ReadFile(clusterDirectory + "/cluster.json")
	requireNoError(err)
	requireNoError(json.Unmarshal(text, &cluster))
	return cluster.Replicas
}

func getIDs(gateways ...int) (ids []string) {
	for _, gateway := range gateways {
		ids = append(ids, replicas[gateway].ID)
	}
	return
}

func countFault(name string, count int) {
	historyMutex.Lock()
	history.FaultCounts[name] += count
	historyMutex.Unlock()
}

func injectFault(action string, targets []int, options ...string) bool {
	err := runSunlog(slices.Concat([]string{"cluster", "fault", "--dir", clusterDirectory, action}, getIDs(targets...), options)...)
	logLine("FAULT %s %v %v", action, getIDs(targets...), options)
	if err == nil {
		if action == "wipe" || action == "rollback" {
			for _, target := range targets {
				history.DiskLosses = append(history.DiskLosses, [2]int{target, getTime()})
			}
		}
		if slices.Contains(options, "--one-way") {
			action += "_one_way"
		}
		countFault(action, max(1, len(targets)))
	}
	return err == nil
}

func sendSignal(signal syscall.Signal, targets ...int) {
	current := readClusterFile()
	for _, target := range targets {
		if commandLine, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", current[target].Pid)); current[target].Pid > 1 && strings.Contains(string(commandLine), clusterDirectory) {
			syscall.Kill(current[target].Pid, signal)
			countFault("signal "+signal.String(), 1)
		}
	}
	logLine("FAULT signal %v %v", signal, getIDs(targets...))
}

func getRecentStatus(gateway int) Object {
	replica := replicas[gateway]
	replica.mutex.Lock()
	defer replica.mutex.Unlock()
	if getTime()-replica.statusTime > 600_000 {
		return nil
	}
	return replica.status
}

func pickResponsiveGateway() int {
	for range 20 {
		if gateway := pickGateway(""); toBool(getRecentStatus(gateway)["ready"]) {
			return gateway
		}
	}
	return pickGateway("")
}

func findReplica(id string) int {
	return slices.IndexFunc(replicas, func(replica *Replica) bool { return replica.ID == id })
}

func findLeader() int {
	for range 50 {
		leader, term := -1, 0
		for gateway := range replicas {
			if status := getRecentStatus(gateway); status["role"] == "leader" && toInt(status["term"]) >= term {
				leader, term = gateway, toInt(status["term"])
			}
		}
		if leader >= 0 {
			return leader
		}
		sleepMillis(100)
	}
	return pickGateway("")
}

func waitUntilAllVoters(timeoutSeconds int) bool {
	for deadline := getTime() + timeoutSeconds*1e6; getTime() < deadline; sleepMillis(100) {
		readyCount := 0
		for gateway := range replicas {
			// After 5 s a voter that still catches up suffices, so that faults also hit transfers.
			if status := getRecentStatus(gateway); toBool(status["ready"]) || toBool(status["voter"]) && *script == "" && deadline-getTime() < (timeoutSeconds-5)*1e6 {
				readyCount++
			}
		}
		if readyCount == len(replicas) {
			return true
		}
	}
	for gateway, replica := range replicas {
		if status := getRecentStatus(gateway); !toBool(status["ready"]) {
			logLine("VIOLATION %s is not ready after %d s: %s", replica.ID, timeoutSeconds, encodeJSON(status))
		}
	}
	return false
}

// recordWindow lasts at least millis. It continues for up to 17 s while a required gateway or an event has no recent write.
func recordWindow(name string, millis int, excluded ...int) {
	start := getTime()
	sleepMillis(millis)
	for ; getTime()-start < 17e6; sleepMillis(400) {
		answered, events := map[int]bool{}, map[string]bool{}
		historyMutex.Lock()
		attempts := history.Attempts
		historyMutex.Unlock()
		for i := len(attempts) - 1; i >= 0 && attempts[i].End > getTime()-3e6; i-- {
			if attempt := attempts[i]; attempt.Sequence > 0 && attempt.Start > start && isDecided(attempt.Outcome) && !slices.Contains(excluded, attempt.Gateway) {
				answered[attempt.Gateway] = true
				if _, rest, found := strings.Cut(attempt.Request, `"event_id":"`); found {
					events[rest[:strings.IndexByte(rest, '"')]] = true
				}
			}
		}
		if len(answered) >= len(replicas)-len(excluded) && len(events) >= len(eventViews) {
			break
		}
	}
	history.Windows = append(history.Windows, Window{fmt.Sprint(name, getIDs(excluded...)), start, getTime(), excluded, name == "planned"})
}

func pickPeers(target int) string {
	var peers []int
	for _, gateway := range random.Perm(len(replicas))[:2+random.Intn(6)] {
		if gateway != target {
			peers = append(peers, gateway)
		}
	}
	return strings.Join(getIDs(peers...), ",")
}

func runRandomFault(kind string) {
	leader, target := findLeader(), pickGateway("")
	candidates := []int{leader, leader, leader, target, target, pickGateway(replicas[leader].Region)}
	for _, holder := range toList(getRecentStatus(leader)["lease_holders"]) {
		candidates = append(candidates, findReplica(toString(toObject(holder)["id"])))
	}
	victims := []int{pickItem(candidates...)}
	for try := 0; try < 4 && len(victims) < 2; try++ {
		victims = slices.Compact(append(victims, pickItem(candidates...)))
	}
	if kind == "rollback" {
		if !injectFault("copy", victims) {
			return
		}
		sleepMillis(random.Intn(3000))
	}
	// The fault follows a handoff, a quorum change or a grant within 400 ms. A fault command takes about 600 ms to start.
	trigger, triggered := pickItem("handoff", "handoff", "quorum_change", "grant", "none"), make(chan bool, 1)
	usesSignal := slices.Contains([]string{"kill", "pause", "terminate", "wipe", "rollback", "kill_many", "pause_many"}, kind)
	startTask(func() {
		if !usesSignal {
			sleepMillis(random.Intn(600))
		}
		notify := func() { triggered <- true }
		switch trigger {
		case "handoff":
			runChange("move_leader", Object{"replica_id": replicas[target].ID}, notify)
		case "quorum_change":
			runChange("set_policy", Object{"replication_quorum": map[bool]int{true: 3, false: 7}[toInt(getRecentStatus(leader)["replication_quorum"]) > 4]}, notify)
		case "grant":
			holders := encodeJSON(getRecentStatus(leader)["lease_holders"])
			for try := 0; try < 60 && holders == encodeJSON(getRecentStatus(leader)["lease_holders"]); try++ {
				sleepMillis(30)
			}
			notify()
		default:
			notify()
		}
	})
	if usesSignal {
		<-triggered
		sleepMillis(random.Intn(400))
	}
	countFault("trigger "+trigger, 1)
	logLine("FAULT round %s during %s: leader %v, target %v, victims %v", kind, trigger, getIDs(leader), getIDs(target), getIDs(victims...))
	duration := pickItem(1500, 2500, 4000, 7000)
	switch kind {
	case "kill", "terminate", "wipe", "rollback":
		sendSignal(map[bool]syscall.Signal{true: syscall.SIGTERM, false: syscall.SIGKILL}[kind == "terminate"], victims...)
		if kind == "wipe" || kind == "rollback" {
			injectFault(kind, victims)
		}
		if drawChance(0.6) {
			recordWindow(kind, duration, victims...)
		}
		injectFault("restart", victims)
	case "pause":
		sendSignal(syscall.SIGSTOP, victims...)
		if drawChance(0.5) {
			recordWindow(kind, duration, victims...)
		} else {
			sleepMillis(200 + random.Intn(1200))
		}
		sendSignal(syscall.SIGCONT, victims...)
	case "pause_many":
		for range 6 {
			victims = append(random.Perm(len(replicas))[:random.Intn(5)], findLeader())
			sendSignal(syscall.SIGSTOP, victims...)
			sleepMillis(200 + random.Intn(1000))
			sendSignal(syscall.SIGCONT, victims...)
			sleepMillis(random.Intn(500))
		}
	case "kill_many":
		victims = random.Perm(len(replicas))[:pickItem(3, 5, 9)]
		sendSignal(syscall.SIGKILL, victims...)
		injectFault("restart", victims[2:])
		recordWindow(kind, duration, victims[:2]...)
		injectFault("restart", victims[:2])
	case "corrupt":
		sendSignal(syscall.SIGKILL, victims...)
		sleepMillis(300)
		for _, victim := range victims {
			corruptDataFile(victim)
		}
		injectFault("restart", victims)
	case "none":
		victims = nil
		recordWindow("planned", duration)
	case "split":
		injectFault("isolate", slices.Compact(sortSeats(append(random.Perm(len(replicas))[:2+random.Intn(3)], leader))), pickItem([]string{}, []string{"--one-way"})...)
		sleepMillis(duration)
		injectFault("heal", nil)
	case "isolate":
		injectFault("isolate", victims, pickItem([]string{}, []string{"--one-way"})...)
		recordWindow(kind, duration, victims...)
		injectFault("heal", nil)
	case "partial", "slow":
		for _, victim := range victims {
			switch draw := random.Intn(4); {
			case kind == "partial" && draw < 3:
				injectFault("cut", []int{victim}, append([]string{"--peers", pickPeers(victim)}, pickItem([]string{}, []string{"--one-way"})...)...)
			case kind == "partial":
				senders := slices.DeleteFunc(random.Perm(len(replicas))[:3+random.Intn(7)], func(gateway int) bool { return gateway == victim })
				injectFault("cut", senders, "--peers", replicas[victim].ID, "--one-way")
			case draw == 0:
				injectFault("throttle", []int{victim}, strings.Fields(pickItem("--stall-ms 20 --run-ms 5", "--stall-ms 400 --run-ms 600", "--stall-ms 200 --run-ms 10", "--stall-ms 900 --run-ms 100"))...)
			case draw == 1:
				injectFault("slow_disk", []int{victim}, "--extra-ms", pickItem("200", "1200", "4000"))
			case draw == 2:
				injectFault("cap", []int{victim}, "--mbit-s", pickItem("1", "4", "10"))
			default:
				injectFault("delay", []int{victim}, append([]string{"--extra-ms", pickItem("400", "900", "1600", "3000")}, pickItem([]string{}, []string{"--peers", pickPeers(victim)})...)...)
			}
		}
		recordWindow(kind, duration+3000, victims...)
		injectFault("heal", nil)
	}
	start := getTime()
	sleepMillis(700)
	waitUntilAllVoters(90)
	sleepMillis(500 + random.Intn(2000))
	history.Windows = append(history.Windows, Window{Name: "after " + kind, Start: start, End: getTime(), Excluded: victims[:min(2, len(victims))]})
}

// runScript runs commands that semicolons separate. LEADER names the current leader, and SAVED the replicas that LEADER has named.
func runScript(script string) {
	var saved []int
	for _, command := range strings.Split(script, ";") {
		words := strings.Fields(command)
		var targets []int
		var options []string
		for _, word := range words[1:] {
			if word == "LEADER" {
				saved = append(saved, findLeader())
				targets = append(targets, saved[len(saved)-1])
			} else if word == "SAVED" {
				targets = append(targets, saved...)
			} else if gateway := findReplica(word); gateway >= 0 && !slices.Contains(options, "--peers") {
				targets = append(targets, gateway)
			} else {
				options = append(options, word)
			}
		}
		millis := 0
		if len(options) > 0 {
			millis, _ = strconv.Atoi(options[0])
		}
		switch words[0] {
		case "sleep":
			sleepMillis(millis)
		case "ready":
			saved = nil
			sleepMillis(700)
			waitUntilAllVoters(90)
		case "window", "planned":
			recordWindow(words[0], millis, slices.Compact(targets)...)
		case "move_leader":
			runChange("move_leader", Object{"replica_id": replicas[targets[0]].ID}, nil)
		case "set_policy":
			runChange("set_policy", decodeJSON(options[0]), nil)
		case "explain":
			logLine("%v", callHTTP(replicas[findLeader()], "explain_controller", nil, attemptTimeout)["text"])
		case "SIGKILL", "SIGSTOP", "SIGCONT", "SIGTERM":
			sendSignal(map[string]syscall.Signal{"SIGKILL": syscall.SIGKILL, "SIGSTOP": syscall.SIGSTOP, "SIGCONT": syscall.SIGCONT, "SIGTERM": syscall.SIGTERM}[words[0]], targets...)
		default:
			injectFault(words[0], targets, options...)
		}
	}
}
