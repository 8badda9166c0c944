// The checker. The feed fixes the order of the writes. Each read is assigned the lowest log index
// that explains its answer and respects all operations that completed before it began. That greedy
// assignment exists if and only if the record is linearizable in log order.
package main

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"sort"
	"strings"
)

var ownEventPattern = regexp.MustCompile(`^[a-z]+[0-9]$`)

type EventVersion struct {
	index int
	event *Event
}
type WriteKey struct {
	clientID string
	sequence int
}
type ExecutedWrite struct {
	index, firstStart int
	request, answer   string
}
type HoldEnd struct {
	index, time int
	expired     bool
}
type Checker struct {
	History
	verbose            bool
	violations, counts map[string]int
	versions           map[string][]EventVersion
	eventEntries       map[string][]int
	listingChanges     []int
	writes             map[WriteKey]*ExecutedWrite
	holdEnds           map[int]HoldEnd
	changes            map[int]string
	policyIndexes      []int
	policies           []string
	appendTimes        []int
	completionTimes    []int // ascending
	completedIndexes   []int // the highest index assigned up to each completion time
}

func (checker *Checker) reportViolation(kind, format string, arguments ...any) {
	if checker.violations[kind]++; checker.verbose && checker.violations[kind] <= 4 {
		fmt.Printf("VIOLATION %s: %.1500s\n", kind, fmt.Sprintf(format, arguments...))
	}
}

func (checker *Checker) getSizes() (replicaCount, toleratedFailures int) {
	return len(checker.Replicas), min(2, (len(checker.Replicas)-1)/2)
}

func (checker *Checker) findVersion(eventID string, index int) (*Event, int) {
	versions := checker.versions[eventID]
	slot, nextIndex := sort.Search(len(versions), func(i int) bool { return versions[i].index > index }), 1<<60
	if slot < len(versions) {
		nextIndex = versions[slot].index
	}
	if slot == 0 {
		return nil, nextIndex
	}
	return versions[slot-1].event, nextIndex
}

func (checker *Checker) replayFeed() {
	previous, policy, replicationQuorum, readQuorum := Object{}, Object{}, 0, 0
	checker.policyIndexes, checker.policies, checker.appendTimes = []int{0}, []string{"{}"}, []int{0}
	for slot, text := range checker.Feed {
		entry := normalizeObject(decodeJSON(text))
		index, logTime, kind := toInt(entry["index"]), toInt(entry["log_time_ms"]), toString(entry["kind"])
		body, appendTime := toObject(entry[kind]), toInt(entry["wall_time_ms"])*1000-checker.StartUnixMicros
		checker.appendTimes = append(checker.appendTimes, appendTime)
		checker.counts["entry "+kind]++
		if index != slot+1 || logTime < toInt(previous["log_time_ms"]) || toInt(entry["term"]) < toInt(previous["term"]) {
			checker.reportViolation("F1 feed_order", "%s after %s", text, encodeJSON(previous))
		}
		if entry["term"] != previous["term"] {
			checker.counts["terms"]++
		}
		previous = entry
		eventID := toString(body["event_id"]) + toString(toObject(body["request"])["event_id"])
		// Of the events of a concurrent `sunlog bench`, only the creation is modelled, for ListEvents.
		if eventID != "" && !ownEventPattern.MatchString(eventID) {
			if request := toObject(body["request"]); request["operation"] == "create_event" && checker.versions[eventID] == nil {
				event, _ := applyWrite(nil, request, index, logTime)
				checker.versions[eventID], checker.listingChanges = []EventVersion{{index, event}}, append(checker.listingChanges, index)
			}
			checker.counts["background entries"]++
			continue
		}
		before, _ := checker.findVersion(eventID, index)
		after := before
		switch kind {
		case "write":
			var expected Object
			key, request := WriteKey{toString(body["client_id"]), toInt(body["sequence"])}, toObject(body["request"])
			after, expected = applyWrite(before, request, index, logTime)
			expected["index"] = index
			if expected = normalizeObject(expected); encodeJSON(expected) != encodeJSON(body["result"]) {
				checker.reportViolation("I wrong_result", "%s, expected %s", text, encodeJSON(expected))
			}
			checker.counts[fmt.Sprint("executed ", request["operation"], " ", expected["outcome"])]++
			if expected["reason"] != nil {
				checker.counts[fmt.Sprint("rejection ", expected["reason"])]++
			}
			if first := checker.writes[key]; first != nil {
				checker.reportViolation("O1 duplicate_execution", "%s, first at index %d", text, first.index)
			}
			delete(expected, "index")
			delete(expected, "expires_in_s")
			checker.writes[key] = &ExecutedWrite{index, -1, encodeJSON(request), encodeJSON(expected)}
		case "expiry":
			var expiredHolds []any
			for _, id := range toList(body["hold_ids"]) {
				if after == nil {
					break
				}
				if slot := findReservation(after.holds, parseID('h', id)); slot >= 0 && after.holds[slot].deadline <= logTime {
					hold := after.holds[slot]
					after = after.cloneEvent()
					after.setStates(hold.seats, 'f')
					after.holds, after.expired = slices.Delete(after.holds, slot, slot+1), append(after.expired, hold.id)
					expiredHolds = append(expiredHolds, Object{"hold_id": id, "seats": hold.seats})
					checker.counts["expired holds"]++
					checker.counts["max expiry delay ms"] = max(checker.counts["max expiry delay ms"], logTime-hold.deadline)
				}
			}
			if encodeJSON(expiredHolds) != encodeJSON(body["expired_holds"]) {
				checker.reportViolation("I12 wrong_expiry", "%s, expected %s", text, encodeJSON(expiredHolds))
			}
		case "configuration":
			w, r := toInt(body["replication_quorum"]), toInt(body["read_quorum"])
			if n, f := checker.getSizes(); w <= f || w > n-f || w+r <= n || replicationQuorum > 0 && (w+readQuorum <= n || r+replicationQuorum <= n) {
				checker.reportViolation("A3 quorum", "%s after (%d, %d)", text, replicationQuorum, readQuorum)
			}
			replicationQuorum, readQuorum = w, r
		case "policy":
			settings, values := strings.Split(toString(body["setting"]), ";"), strings.Split(toString(body["value"]), ";")
			for position, setting := range settings {
				value := values[position]
				if value == "auto" || value == "none" {
					value = ""
				}
				// The first leader logs all settings, and the workload changes one at a time.
				if len(settings) == 1 {
					checker.changes[index] = setting + "=" + value
				}
				switch setting {
				case "controller":
					policy["paused"] = value == "false"
				case "replication_quorum":
					policy["pinned_"+setting] = parseID('w', "w"+value)
				case "min_replication_quorum":
					policy[setting] = parseID('w', "w"+value)
				case "excluded_leaders":
					policy[setting] = value
				default:
					policy["pinned_"+setting] = value
				}
			}
			checker.policyIndexes, checker.policies = append(checker.policyIndexes, index), append(checker.policies, encodeJSON(normalizeObject(policy)))
		case "operator_action":
			if action := toString(body["action"]); action != "refuse_request" {
				checker.changes[index] = action + "=" + toString(body["target"])
			}
		}
		if eventID != "" {
			checker.eventEntries[eventID] = append(checker.eventEntries[eventID], index)
		}
		if after != before {
			checker.versions[eventID] = append(checker.versions[eventID], EventVersion{index, after})
			if before == nil || after == nil || before.onSale != after.onSale || before.cancelled != after.cancelled || before.layout != after.layout {
				checker.listingChanges = append(checker.listingChanges, index)
			}
			for i := 0; before != nil && i < len(before.holds); i++ {
				if after == nil || findReservation(after.holds, before.holds[i].id) < 0 {
					checker.holdEnds[before.holds[i].id] = HoldEnd{index, appendTime, kind == "expiry"}
				}
			}
		}
	}
}

// computeAnswer returns the answer at index, and the next index at which it may differ.
func (checker *Checker) computeAnswer(operation string, request Object, index int) (string, int) {
	if operation != "list_events" {
		event, nextIndex := checker.findVersion(toString(request["event_id"]), index)
		return encodeJSON(normalizeObject(answerRead(event, operation, request))), nextIndex
	}
	result, nextIndex := Object{"outcome": "ok"}, 1<<60
	var events []any
	for _, id := range slices.Sorted(maps.Keys(checker.versions)) {
		if event, _ := checker.findVersion(id, index); event != nil && id > toString(request["page_token"]) {
			if len(events) == getListLimit(request) {
				result["next_page_token"] = toObject(events[len(events)-1])["event_id"]
				break
			}
			events = append(events, Object{"event_id": id, "on_sale": event.onSale, "cancelled": event.cancelled, "seats": len(event.states)})
		}
	}
	result["events"] = events
	if slot := sort.SearchInts(checker.listingChanges, index+1); slot < len(checker.listingChanges) {
		nextIndex = checker.listingChanges[slot]
	}
	return encodeJSON(normalizeObject(result)), nextIndex
}

// getLowerBound returns the highest index that an operation that completed before time has observed.
func (checker *Checker) getLowerBound(time int) int {
	if slot := sort.SearchInts(checker.completionTimes, time); slot > 0 {
		return checker.completedIndexes[slot-1]
	}
	return 0
}

func (checker *Checker) formatAttempt(attempt *Attempt) string {
	return fmt.Sprintf("at %s: %+v", checker.Replicas[attempt.Gateway], *attempt)
}

func (checker *Checker) checkRead(attempt *Attempt, lowerBound int) int {
	request := normalizeObject(decodeJSON(attempt.Request))
	checker.counts["read strategy "+attempt.Strategy]++
	checker.counts["read "+attempt.Operation]++
	checker.counts["read token="+attempt.TokenMode]++
	if attempt.Strategy == "" || (attempt.Strategy == "lease" || attempt.Strategy == "regional") && attempt.TokenMode != "valid" && attempt.TokenMode != "newest" {
		checker.reportViolation("R5 lease_without_token", "%s", checker.formatAttempt(attempt))
	}
	if strings.Contains(*settings, "leases=false") && (attempt.Strategy == "lease" || attempt.Strategy == "regional") {
		checker.reportViolation("R7 lease_against_setting", "%s", checker.formatAttempt(attempt))
	}
	// A pin binds a read if it was in force from 2 s before the read until its end.
	firstPolicy := sort.SearchInts(checker.policyIndexes, checker.getLowerBound(attempt.Start-2e6)+1) - 1
	for _, strategy := range []string{"leader", "quorum"} {
		pinned := true
		for slot := firstPolicy; pinned && slot < len(checker.policies) && checker.appendTimes[checker.policyIndexes[slot]] < attempt.End+5000; slot++ {
			pinned = strings.Contains(checker.policies[slot], `"pinned_read_strategy":"`+strategy)
		}
		if pinned {
			if checker.counts["reads under a pin"]++; attempt.Strategy != strategy {
				checker.reportViolation("R7 strategy_against_pin", "%s", checker.formatAttempt(attempt))
			}
		}
	}
	expected, nextIndex := checker.computeAnswer(attempt.Operation, request, attempt.Index)
	if expected != attempt.Answer || attempt.Index > len(checker.Feed) {
		checker.reportViolation("R4 wrong_read_index", "%s, expected %s", checker.formatAttempt(attempt), expected)
	} else if attempt.Index <= lowerBound && lowerBound < nextIndex {
		return lowerBound
	}
	for index := lowerBound; index <= len(checker.Feed) && (index == lowerBound || checker.appendTimes[index] < attempt.End+5000); index = nextIndex {
		if expected, nextIndex = checker.computeAnswer(attempt.Operation, request, index); expected == attempt.Answer {
			return index
		}
	}
	expected, _ = checker.computeAnswer(attempt.Operation, request, lowerBound)
	checker.reportViolation("R1 nonlinearizable_read", "%s; index %d was observed earlier, where the answer is %s", checker.formatAttempt(attempt), lowerBound, expected)
	return 0
}

func (checker *Checker) checkFeedPage(attempt *Attempt, lowerBound int) int {
	request := decodeJSON(attempt.Request)
	from, nextIndex, eventID := toInt(request["from"]), toInt(decodeJSON(attempt.Answer)["next_index"]), toString(request["event"])
	checker.counts["feed pages "+attempt.Operation]++
	checker.counts["feed entries compared"] += len(attempt.Entries)
	var expected, actual []int
	if indexes := checker.eventEntries[eventID]; eventID != "" {
		expected = indexes[sort.SearchInts(indexes, from):sort.SearchInts(indexes, max(from, nextIndex))]
	}
	for index := from; eventID == "" && index < nextIndex; index++ {
		expected = append(expected, index)
	}
	for _, entry := range attempt.Entries {
		if actual = append(actual, entry[0]); entry[0] > len(checker.Feed) || computeChecksum(checker.Feed[entry[0]-1]) != entry[1] {
			checker.reportViolation("F4 divergent_entry", "index %d, reference %s, %s", entry[0], checker.Feed[min(entry[0], len(checker.Feed))-1], checker.formatAttempt(attempt))
		}
	}
	if !slices.Equal(expected, actual) || nextIndex < from {
		checker.reportViolation("F1 skipped_entry", "%s, expected %v", checker.formatAttempt(attempt), expected)
	}
	if nextIndex > attempt.Index && nextIndex <= lowerBound {
		checker.reportViolation("F3 stale_feed", "index %d was observed before %s", lowerBound, checker.formatAttempt(attempt))
	}
	return slices.Max(append(actual, 0))
}

func (checker *Checker) checkAttempts() {
	attemptsByClient := map[string][]*Attempt{}
	for _, attempt := range checker.Attempts {
		if attempt.Sequence > 0 {
			attemptsByClient[attempt.ClientID] = append(attemptsByClient[attempt.ClientID], attempt)
		}
		if write := checker.writes[WriteKey{attempt.ClientID, attempt.Sequence}]; write != nil && write.request == attempt.Request && (write.firstStart < 0 || attempt.Start < write.firstStart) {
			write.firstStart = attempt.Start
		}
	}
	highest := 0
	for _, attempt := range checker.Attempts {
		lowerBound, assigned := checker.getLowerBound(attempt.Start), 0
		write := checker.writes[WriteKey{attempt.ClientID, attempt.Sequence}]
		checker.counts["attempts "+attempt.Transport]++
		if !isDecided(attempt.Outcome) {
			checker.counts["outcome "+attempt.Outcome+" "+attempt.Reason]++
		}
		expectedStatus := map[string]int{"ok": 200, "rejected": 409, "invalid": 400}[attempt.Outcome] + map[string]int{"overloaded": 503, "no_leader": 503, "timeout": 504, "session_expired": 410}[attempt.Reason]
		if attempt.Outcome == "rejected" && attempt.Sequence == 0 {
			expectedStatus = 404
		}
		if attempt.HTTPStatus != 0 && attempt.HTTPStatus != expectedStatus {
			checker.reportViolation("O5 http_status", "%s", checker.formatAttempt(attempt))
		}
		switch {
		case attempt.ChangeID > 0:
		case attempt.ExpectInvalid:
			if isDecided(attempt.Outcome) {
				checker.reportViolation("R6 invalid_accepted", "%s", checker.formatAttempt(attempt))
			}
		case attempt.Outcome == "invalid":
			if attempt.Reason != "sequence_reused" || write == nil || write.request == attempt.Request {
				checker.reportViolation("O2 false_failure", "%s", checker.formatAttempt(attempt))
			}
		case attempt.Reason == "session_expired" && *clientRate > 0:
			if write != nil && write.request == attempt.Request && checker.appendTimes[write.index] > attempt.End+5000 {
				checker.reportViolation("O3 execution_after_expiry", "%s", checker.formatAttempt(attempt))
			}
		case attempt.Reason == "session_expired":
			if !slices.ContainsFunc(attemptsByClient[attempt.ClientID], func(other *Attempt) bool {
				return other.Start < attempt.End && (other.FirstUnanswered > attempt.Sequence || other.Sequence >= attempt.Sequence+1024)
			}) || write != nil && checker.appendTimes[write.index] > attempt.End+5000 {
				checker.reportViolation("O3 wrong_session_expired", "%s", checker.formatAttempt(attempt))
			}
		case !isDecided(attempt.Outcome):
		case attempt.Sequence > 0:
			checker.counts["answered writes"]++
			if write == nil || write.index != attempt.Index || write.request != attempt.Request {
				checker.reportViolation("B1 lost_write", "%s, the log has %+v", checker.formatAttempt(attempt), write)
			} else if assigned = write.index; write.answer != attempt.Answer {
				checker.reportViolation("O1 wrong_answer", "%s, expected %s", checker.formatAttempt(attempt), write.answer)
			} else if attempt.Start > write.firstStart {
				checker.counts["answered resends"]++
			}
		case strings.HasSuffix(attempt.Operation, "_log"):
			assigned = checker.checkFeedPage(attempt, lowerBound)
		default:
			assigned = checker.checkRead(attempt, lowerBound)
		}
		for _, remaining := range attempt.RemainingTimes {
			checker.counts["remaining times"]++
			if end, ok := checker.holdEnds[remaining[0]]; ok && end.expired && end.time+4000 < attempt.Start+remaining[1]*1e6 {
				checker.reportViolation("I11 early_expiry", "hold h%d ended %+v, %d us early, %s", remaining[0], end, attempt.Start+remaining[1]*1e6-end.time, checker.formatAttempt(attempt))
			} else if ok && end.index <= lowerBound {
				checker.reportViolation("I11 remaining_time_after_end", "hold h%d ended %+v, %s", remaining[0], end, checker.formatAttempt(attempt))
			}
		}
		if assigned > highest && assigned <= len(checker.Feed) {
			highest = assigned
			checker.completionTimes, checker.completedIndexes = append(checker.completionTimes, attempt.End), append(checker.completedIndexes, highest)
		}
	}
	for key, write := range checker.writes {
		if write.firstStart < 0 {
			checker.reportViolation("F4 phantom_write", "%v %+v", key, *write)
		} else if lowerBound := checker.getLowerBound(write.firstStart); lowerBound >= write.index {
			checker.reportViolation("R1 write_order", "%v %+v was sent after index %d was observed", key, *write, lowerBound)
		}
	}
}

func describeChange(attempt *Attempt) string {
	request := decodeJSON(attempt.Request)
	switch {
	case attempt.Operation == "move_leader":
		return "move_leader=" + toString(request["replica_id"])
	case request["cancel"] == true:
		return "cancel_announcements=" + toString(request["region"])
	case attempt.Operation == "announce_sale":
		return "announce_sale=" + toString(request["region"])
	case request["paused"] == true:
		return "controller=false"
	}
	for key, value := range request {
		if key != "operation" {
			return key + "=" + strings.TrimSuffix(fmt.Sprint(value), "auto")
		}
	}
	return "default" // The record omits default values.
}

func findFirstStart(attempts []*Attempt) int {
	return slices.MinFunc(attempts, func(first, second *Attempt) int { return first.Start - second.Start }).Start
}

func (checker *Checker) checkChanges() {
	attemptsByChange, owners := map[int][]*Attempt{}, map[int]int{}
	for _, attempt := range checker.Attempts {
		if attempt.ChangeID > 0 {
			attemptsByChange[attempt.ChangeID] = append(attemptsByChange[attempt.ChangeID], attempt)
		}
	}
	matchesEntry := func(attempt *Attempt, index int) bool {
		description, entry := describeChange(attempt), checker.changes[index]
		// keep_leader names a region; see feed_keep_leader_target.py.
		// The log names a region of one replica by that replica's id.
		return description == entry || description+"-1" == entry || attempt.Operation == "move_leader" && entry != "" && strings.HasPrefix(description, entry+"-") || description == "default" && (strings.HasSuffix(entry, "=") || entry == "controller=true")
	}
	var undecided []int
	for _, id := range slices.Sorted(maps.Keys(attemptsByChange)) {
		var first *Attempt
		for _, attempt := range attemptsByChange[id] {
			checker.counts["change copies"]++
			if attempt.Outcome != "ok" && attempt.Outcome != "invalid" && attempt.Outcome != "rejected" {
				continue
			}
			if first == nil {
				first = attempt
			} else if first.Outcome != attempt.Outcome || first.Index != attempt.Index {
				checker.reportViolation("O8 different_outcomes", "%s and %s", checker.formatAttempt(first), checker.formatAttempt(attempt))
			}
		}
		if first != nil && first.Outcome == "ok" {
			checker.counts["changes ok"]++
			if !matchesEntry(first, first.Index) || owners[first.Index] != 0 {
				checker.reportViolation("O7 lost_change", "%s, the log has %q", checker.formatAttempt(first), checker.changes[first.Index])
			}
			owners[first.Index] = id
		} else if first == nil {
			undecided = append(undecided, id)
		}
	}
	latestStarts := map[string]int{}
	for _, index := range slices.Sorted(maps.Keys(checker.changes)) {
		for slot := len(undecided) - 1; slot >= 0 && owners[index] == 0; slot-- {
			if attempts := attemptsByChange[undecided[slot]]; matchesEntry(attempts[0], index) && findFirstStart(attempts) < checker.appendTimes[index] {
				owners[index] = undecided[slot]
				undecided = slices.Delete(undecided, slot, slot+1)
			}
		}
		if owners[index] == 0 {
			checker.reportViolation("O7 repeated_or_refused_change", "%s", checker.Feed[index-1])
			continue
		}
		setting, _, _ := strings.Cut(checker.changes[index], "=")
		start := findFirstStart(attemptsByChange[owners[index]])
		if start+300_000 < latestStarts[setting] {
			checker.reportViolation("O7 undone_change", "change %d at %s", owners[index], checker.Feed[index-1])
		}
		latestStarts[setting] = max(latestStarts[setting], start)
	}
}

func (checker *Checker) checkStatuses() {
	snapshots := map[[2]int]bool{}
	for _, sample := range checker.Statuses {
		checker.counts["statuses"]++
		if sample.Snapshot > 0 {
			snapshots[[2]int{sample.Gateway, sample.Snapshot}] = true
		}
		if n, f := checker.getSizes(); sample.ReplicationQuorum <= f || sample.ReplicationQuorum > n-f || sample.ElectionQuorum != n-f || sample.ReplicationQuorum+sample.ReadQuorum <= n {
			checker.reportViolation("A3 quorum", "%+v", sample)
		}
		// The policy may be that of any index from 3 s before the sample to the replica's last index.
		first, last := sort.SearchInts(checker.policyIndexes, min(sample.Applied, checker.getLowerBound(sample.Start-3e6))+1)-1, sort.SearchInts(checker.policyIndexes, max(sample.Last, sample.Applied)+1)
		if sample.Ready && !slices.Contains(checker.policies[first:last], sample.Policy) {
			checker.reportViolation("A10 wrong_policy", "%+v, expected %v", sample, checker.policies[first:last])
		}
		for _, loss := range checker.DiskLosses {
			if loss[0] == sample.Gateway && sample.Start > loss[1] && sample.Voter && sample.Last < checker.getLowerBound(loss[1]) {
				checker.reportViolation("D2 early_voter", "%+v lacks index %d", sample, checker.getLowerBound(loss[1]))
			}
		}
	}
	checker.counts["snapshots"] = len(snapshots)
}

func (checker *Checker) checkWindows() {
	for _, window := range checker.Windows {
		lastAnswers, longestGap, worstGateway := slices.Repeat([]int{window.Start}, len(checker.Replicas)), 0, 0
		lateFailures, failureCount, slowestAnswer, latencies := map[string]int{}, 0, 0, map[int][]int{}
		updateGap := func(gateway, time int) {
			if time-lastAnswers[gateway] > longestGap && !slices.Contains(window.Excluded, gateway) {
				longestGap, worstGateway = time-lastAnswers[gateway], gateway
			}
			lastAnswers[gateway] = time
		}
		for _, attempt := range checker.Attempts[sort.Search(len(checker.Attempts), func(i int) bool { return checker.Attempts[i].End >= window.Start }):] {
			if attempt.End > window.End {
				break
			}
			if slices.Contains(window.Excluded, attempt.Gateway) || attempt.ChangeID > 0 || attempt.Operation == "stream_log" {
				continue
			}
			if attempt.Sequence > 0 && isDecided(attempt.Outcome) {
				updateGap(attempt.Gateway, attempt.End)
			}
			if attempt.Start < window.Start {
				continue
			}
			slowestAnswer = max(slowestAnswer, attempt.End-attempt.Start)
			latencies[attempt.Start/1e6] = append(latencies[attempt.Start/1e6], attempt.End-attempt.Start)
			if !isDecided(attempt.Outcome) && attempt.Outcome != "invalid" && attempt.Reason != "session_expired" {
				if failureCount++; attempt.Sequence > 0 && attempt.Start > window.Start+10e6 {
					lateFailures[checker.Replicas[attempt.Gateway]+" "+attempt.Reason]++
				}
			}
		}
		for gateway := range checker.Replicas {
			updateGap(gateway, window.End)
		}
		worstP99 := 0
		for _, values := range latencies {
			worstP99 = max(worstP99, sortSeats(values)[len(values)*99/100])
		}
		summary := fmt.Sprintf("%s from %.1f s for %.1f s: write gap %.1f s at %s, %d failures, late write failures %v, worst p99 %.1f s, slowest %.1f s", window.Name, float64(window.Start)/1e6, float64(window.End-window.Start)/1e6,
			float64(longestGap)/1e6, checker.Replicas[worstGateway], failureCount, lateFailures, float64(worstP99)/1e6, float64(slowestAnswer)/1e6)
		if checker.verbose {
			fmt.Println("WINDOW", summary)
		}
		checker.counts["windows"]++
		checker.counts["max write gap ms"] = max(checker.counts["max write gap ms"], longestGap/1000)
		if longestGap > 10e6 {
			checker.reportViolation("A1 write_outage", "%s", summary)
		} else if len(lateFailures) > 0 {
			checker.reportViolation("A1 late_write_failures", "%s", summary)
		}
		if slowestAnswer > 7e6 {
			checker.reportViolation("O6 no_answer", "%s", summary)
		}
		if window.Planned && (failureCount > 0 || worstP99 > 2e6) {
			checker.reportViolation("A2 planned_change", "%s", summary)
		}
	}
}

func checkHistory(record History, verbose bool) map[string]int {
	checker := &Checker{History: record, verbose: verbose, violations: map[string]int{}, counts: map[string]int{}, versions: map[string][]EventVersion{},
		eventEntries: map[string][]int{}, writes: map[WriteKey]*ExecutedWrite{}, holdEnds: map[int]HoldEnd{}, changes: map[int]string{}}
	slices.SortStableFunc(checker.Attempts, func(a, b *Attempt) int { return a.End - b.End })
	checker.replayFeed()
	checker.checkAttempts()
	checker.checkChanges()
	checker.checkStatuses()
	checker.checkWindows()
	if verbose {
		fmt.Println("COUNTS", encodeJSON(checker.counts))
		fmt.Println("FAULT_COUNTS", encodeJSON(record.FaultCounts))
	}
	return checker.violations
}
