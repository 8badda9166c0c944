// The recording clients: an open-loop workload, feed readers, an operator and status pollers.
package main

import (
	"bytes"
	"context"
	"fmt"
	"hash/crc32"
	"maps"
	"math/rand"
	"sync"
	"sync/atomic"
	"time"
)

type ClockToken struct {
	value            string
	sentAt, usableAt int
}
type Replica struct {
	ID, Region, HTTP, Grpc string
	Pid                    int
	mutex                  sync.Mutex
	stream                 *ExecuteStream
	tokens                 []ClockToken
	status                 Object
	statusTime             int
}

// Attempt is one request and its response. Times are microseconds since the start of the run.
type Attempt struct {
	Operation, Request, Answer, Outcome, Reason, Strategy, Transport, TokenMode, ClientID, Message string
	Gateway, Start, End, Index, Sequence, FirstUnanswered, HTTPStatus, ChangeID                    int
	ExpectInvalid                                                                                  bool
	RemainingTimes                                                                                 [][2]int // hold id and expires_in_s
	Entries                                                                                        [][2]int // index and checksum
}
type StatusSample struct {
	Gateway, Start, End, Commit, Applied, Last, Snapshot, Term, ReplicationQuorum, ReadQuorum, ElectionQuorum int
	Voter, Ready                                                                                              bool
	Policy                                                                                                    string
}

// Window is a period in which all replicas but Excluded are stably connected.
type Window struct {
	Name       string
	Start, End int
	Excluded   []int
	Planned    bool
}
type History struct {
	StartUnixMicros int
	Replicas        []string
	Attempts        []*Attempt
	Statuses        []StatusSample
	Windows         []Window
	DiskLosses      [][2]int // gateway and time
	Feed            []string
	FaultCounts     map[string]int
}

var history = History{FaultCounts: map[string]int{}}
var historyMutex sync.Mutex
var replicas []*Replica
var regions []string
var stopped atomic.Bool
var inFlight sync.WaitGroup
var inFlightCount, highestIndex, hotRegion atomic.Int64

type lockedSource struct {
	mutex  sync.Mutex
	source rand.Source
}

func (locked *lockedSource) Int63() int64 {
	locked.mutex.Lock()
	defer locked.mutex.Unlock()
	return locked.source.Int63()
}
func (locked *lockedSource) Seed(int64) {}

var random *rand.Rand

func drawChance(probability float64) bool { return random.Float64() < probability }
func pickItem[T any](items ...T) T        { return items[random.Intn(len(items))] }
func sleepMillis(millis int)              { time.Sleep(time.Duration(millis) * time.Millisecond) }
func isDecided(outcome string) bool       { return outcome == "ok" || outcome == "rejected" }
func computeChecksum(text string) int     { return int(crc32.ChecksumIEEE([]byte(text))) }

func recordResponse(attempt *Attempt, response Object) {
	attempt.End = getTime()
	attempt.Outcome, attempt.Reason, attempt.Strategy = toString(response["outcome"]), toString(response["reason"]), toString(response["read_strategy"])
	attempt.Index, attempt.HTTPStatus, attempt.Message = toInt(response["index"]), toInt(response["http_status"]), toString(response["message"])
	answer := maps.Clone(response)
	for _, item := range append([]any{answer}, toList(answer["holds"])...) {
		if hold := toObject(item); hold["expires_in_s"] != nil {
			attempt.RemainingTimes = append(attempt.RemainingTimes, [2]int{parseID('h', hold["hold_id"]), toInt(hold["expires_in_s"])})
			delete(hold, "expires_in_s")
		}
	}
	for _, entry := range toList(answer["entries"]) {
		attempt.Entries = append(attempt.Entries, [2]int{toInt(toObject(entry)["index"]), computeChecksum(encodeJSON(entry))})
	}
	for _, key := range []string{"index", "read_strategy", "clock_token", "clock_min_age_ms", "http_status", "request_id", "message", "entries"} {
		delete(answer, key)
	}
	attempt.Answer = encodeJSON(answer)
	if int64(attempt.Index) > highestIndex.Load() {
		highestIndex.Store(int64(attempt.Index))
	}
	historyMutex.Lock()
	history.Attempts = append(history.Attempts, attempt)
	historyMutex.Unlock()
}

// sendAttempt sends request and extraFields, and records only request as the request's identity.
func sendAttempt(attempt Attempt, request, extraFields Object) Object {
	attempt.Request = encodeJSON(normalizeObject(addDefaults(attempt.Operation, request)))
	request = maps.Clone(request)
	maps.Copy(request, extraFields)
	call := callStream
	if attempt.Transport == "" {
		attempt.Transport = "stream"
		if drawChance(min(0.6, 500/float64(*rate))) {
			attempt.Transport = pickItem("http", "http", "unary")
		}
	}
	if attempt.Transport == "http" {
		call = callHTTP
	} else if attempt.Transport == "unary" {
		call = callUnary
	}
	attempt.Start = getTime()
	if attempt.TokenMode != "" {
		addClockToken(&attempt, request)
	}
	response := call(replicas[attempt.Gateway], attempt.Operation, request, attemptTimeout)
	recordResponse(&attempt, response)
	return response
}

func addDefaults(operation string, request Object) Object {
	result := Object{"operation": operation}
	if operation == "create_event" {
		result["on_sale"] = true
	}
	if request["count"] != nil && request["buyer"] != nil {
		result["adjacent"] = true
	}
	maps.Copy(result, request)
	return result
}

func addClockToken(attempt *Attempt, request Object) {
	replica := replicas[attempt.Gateway]
	if attempt.TokenMode == "foreign" {
		replica = replicas[(attempt.Gateway+1)%len(replicas)]
	}
	replica.mutex.Lock()
	defer replica.mutex.Unlock()
	for i := len(replica.tokens) - 1; i >= 0; i-- {
		token := replica.tokens[i]
		if attempt.TokenMode == "newest" || token.usableAt <= attempt.Start && (attempt.TokenMode != "expired" || attempt.Start-token.sentAt > 5_100_000) {
			request["clock_token"], request["clock_elapsed_ms"] = token.value, (getTime()-token.sentAt)/1000+1
			return
		}
	}
	attempt.TokenMode = ""
}

func pollStatus(gateway int) {
	replica, previous := replicas[gateway], ""
	for ; ; sleepMillis(150) {
		start := getTime()
		status := callHTTP(replica, "get_status", nil, time.Second)
		end, summary := getTime(), "unreachable"
		if status["outcome"] == "ok" {
			replica.mutex.Lock()
			replica.status, replica.statusTime = status, end
			if status["clock_token"] != nil {
				replica.tokens = append(replica.tokens[max(0, len(replica.tokens)-60):], ClockToken{toString(status["clock_token"]), start, end + 1000*toInt(status["clock_min_age_ms"])})
			}
			replica.mutex.Unlock()
			historyMutex.Lock()
			history.Statuses = append(history.Statuses, StatusSample{gateway, start, end, toInt(status["commit_index"]), toInt(status["applied_index"]), toInt(status["last_index"]), toInt(status["snapshot_index"]), toInt(status["term"]),
				toInt(status["replication_quorum"]), toInt(status["read_quorum"]), toInt(status["election_quorum"]), toBool(status["voter"]), toBool(status["ready"]), encodeJSON(status["policy"])})
			historyMutex.Unlock()
			summary = fmt.Sprintf("%v term=%v leader=%v w=%v not_ready=%v proxy=%v snapshot=%v", status["role"], status["term"], status["leader"], status["replication_quorum"], status["not_ready_reason"], status["proxy_target"], status["snapshot_index"])
		}
		if summary != previous {
			logLine("status %s %s commit=%v last=%v", replica.ID, summary, status["commit_index"], status["last_index"])
			previous = summary
		}
	}
}

type Session struct {
	mutex              sync.Mutex
	clientID           string
	lastSequence       int
	unanswered         map[int]bool
	releasesOldResults bool
}
type KnownReservation struct {
	id, buyer string
	seats     []int
}
type EventView struct {
	mutex         sync.Mutex
	id, region    string
	volatile      bool
	holds, orders []KnownReservation
}

var sessions [64]atomic.Pointer[Session]
var eventViews []*EventView

func createSession(slot int) {
	if response := callUnary(pickItem(replicas...), "create_client", Object{}, attemptTimeout); response["outcome"] == "ok" {
		sessions[slot].Store(&Session{clientID: toString(response["client_id"]), unanswered: map[int]bool{}, releasesOldResults: slot%3 == 1})
	}
}

func pickGateway(region string) int {
	for {
		if gateway := random.Intn(len(replicas)); region == "" || replicas[gateway].Region == region {
			return gateway
		}
	}
}

func startTask(task func()) {
	inFlightCount.Add(1)
	inFlight.Go(func() { defer inFlightCount.Add(-1); task() })
}

func runWrite(gateway int, operation string, request Object) Object {
	session := sessions[random.Intn(len(sessions))].Load()
	session.mutex.Lock()
	session.lastSequence++
	sequence := session.lastSequence
	session.unanswered[sequence] = true
	session.mutex.Unlock()
	sendCopy := func(gateway int, operation string, request Object) Object {
		attempt := Attempt{Operation: operation, Gateway: gateway, ClientID: session.clientID, Sequence: sequence}
		fields := Object{"client_id": session.clientID, "sequence": sequence}
		if session.releasesOldResults {
			attempt.FirstUnanswered = sequence
			session.mutex.Lock()
			for other := range session.unanswered {
				attempt.FirstUnanswered = min(attempt.FirstUnanswered, other)
			}
			session.mutex.Unlock()
			fields["first_unanswered_sequence"] = attempt.FirstUnanswered
		}
		return sendAttempt(attempt, request, fields)
	}
	if drawChance(0.08) {
		startTask(func() {
			sleepMillis(pickItem(0, 0, 20, 200, 1500, 6000))
			sendCopy(pickGateway(""), operation, request)
		})
	}
	if drawChance(0.005) {
		startTask(func() {
			sleepMillis(pickItem(0, 50, 2000))
			sendCopy(pickGateway(""), "append_record", Object{"data": []byte(fmt.Sprint("reused", sequence))})
		})
	}
	response := sendCopy(gateway, operation, request)
	for retry := 0; retry < 4 && (response["outcome"] == "transport_error" || response["outcome"] == "unknown" && response["reason"] != "session_expired") && drawChance(0.8); retry++ {
		sleepMillis(100 + random.Intn(400))
		response = sendCopy(pickGateway(""), operation, request)
	}
	session.mutex.Lock()
	delete(session.unanswered, sequence)
	session.mutex.Unlock()
	return response
}

func buildCreateEvent(view *EventView) Object {
	return Object{"event_id": view.id, "max_seats_per_buyer": pickItem(0, 0, 8, 12),
		"categories": []any{Object{"name": "P1"}, Object{"name": "P2"}, Object{"name": "access", "restricted": true}},
		"sections": []any{
			Object{"name": "stalls", "seats": 22, "category": "P1", "rows": []any{
				Object{"name": "A", "seats": 12, "aisles_after": []int{4 + random.Intn(4)}, "category_ranges": []any{Object{"first": 1, "last": 2, "category": "access"}}},
				Object{"name": "B", "seats": 10, "category": "P2", "first_number": 101, "number_step": 2}}},
			Object{"name": "floor", "seats": 30 + random.Intn(20), "row_length": pickItem(0, 5, 8)}}}
}

func pickSeats() []int {
	first := random.Intn(62)
	return pickItem([]int{first}, []int{first}, []int{first + 1, first}, []int{first, first + 7})
}

func (view *EventView) pickReservation(prefix string, remove bool) KnownReservation {
	view.mutex.Lock()
	defer view.mutex.Unlock()
	list := &view.holds
	if prefix == "o" {
		list = &view.orders
	}
	if len(*list) == 0 || drawChance(0.05) {
		return KnownReservation{fmt.Sprint(prefix, int(highestIndex.Load())+random.Intn(40)), "b1", []int{1}}
	}
	slot := max(0, len(*list)-1-random.Intn(min(len(*list), 12)))
	reservation := (*list)[slot]
	if remove {
		*list = append((*list)[:slot], (*list)[slot+1:]...)
	}
	if drawChance(0.02) {
		reservation.buyer = "other"
	}
	return reservation
}

func runRandomWrite(gateway int, view *EventView) {
	request, operation := Object{"event_id": view.id}, ""
	addSelection := func(allowsBlocked bool) {
		request["buyer"] = fmt.Sprint("b", random.Intn(6))
		if drawChance(0.5) {
			request["seats"] = pickSeats()
			if allowsBlocked && drawChance(0.2) {
				request["from_blocked"] = true
			}
			return
		}
		request["count"] = 1 + random.Intn(3)
		maps.Copy(request, pickItem(Object{}, Object{}, Object{"adjacent": false}, Object{"section": pickItem("stalls", "floor", "extra0")}, Object{"category": pickItem("P1", "P2", "access", "absent"), "adjacent": drawChance(0.6)}))
	}
	switch draw := random.Intn(100); {
	case draw < 24:
		operation, request["ttl_s"] = "create_hold", pickItem(1, 1, 2, 3, 6)
		addSelection(false)
	case draw < 33:
		operation, request["payment_reference"] = "create_order", fmt.Sprint("p", random.Intn(1e6))
		addSelection(true)
	case draw < 55:
		operation = pickItem("purchase_hold", "purchase_hold", "release_hold", "extend_hold")
		hold := view.pickReservation("h", operation != "extend_hold" && drawChance(0.8))
		request["hold_id"], request["buyer"] = hold.id, hold.buyer
		if operation == "extend_hold" {
			request["ttl_s"] = pickItem(1, 2, 5)
		} else if operation == "purchase_hold" {
			request["payment_reference"] = fmt.Sprint("p", random.Intn(1e6))
		}
	case draw < 85:
		operation = pickItem("refund_order", "refund_order", "refund_order", "exchange_seats")
		partial, key := drawChance(0.3), "seats"
		order := view.pickReservation("o", operation == "refund_order" && !partial)
		if operation == "exchange_seats" {
			addSelection(true)
			key = "returned_seats"
		}
		request["order_id"], request["buyer"] = order.id, order.buyer
		if partial {
			request[key] = []int{pickItem(order.seats...)}
		}
	case draw < 93:
		operation = pickItem("block_seats", "unblock_seats")
		if drawChance(0.5) {
			request["seats"] = pickSeats()
		} else if request["from"], request["count"] = random.Intn(55), 1+random.Intn(3); operation == "unblock_seats" {
			request["count"] = 1 + random.Intn(20)
		}
	case draw < 95 || !view.volatile:
		operation, request = "append_record", Object{"data": []byte(fmt.Sprint(random.Int63()))}
	default:
		operation = pickItem("open_event", "open_event", "open_event", "open_event", "close_event", "add_sections", "delete_event", "create_event")
		if drawChance(0.02) {
			operation = "cancel_event"
		}
		switch operation {
		case "add_sections":
			request["sections"] = []any{Object{"name": fmt.Sprint("extra", random.Intn(3)), "seats": 4, "category": "P2"}}
		case "delete_event":
			request["force"] = drawChance(0.5)
		case "create_event":
			request = buildCreateEvent(view)
		}
	}
	response := runWrite(gateway, operation, request)
	if response["reason"] == "event_not_found" && drawChance(0.5) {
		runWrite(gateway, "create_event", buildCreateEvent(view))
	}
	if response["outcome"] == "ok" {
		view.mutex.Lock()
		if operation == "create_hold" {
			view.holds = append(view.holds, KnownReservation{toString(response["hold_id"]), toString(request["buyer"]), toInts(response["seats"])})
		} else if operation == "create_order" || operation == "purchase_hold" {
			view.orders = append(view.orders, KnownReservation{toString(response["order_id"]), toString(request["buyer"]), toInts(response["seats"])})
		}
		view.mutex.Unlock()
		// A read of the changed seat directly after the acknowledgement is the likeliest to be stale.
		if seats := toInts(response["seats"]); len(seats) > 0 && drawChance(0.5) {
			sendAttempt(Attempt{Operation: "get_seat", Gateway: pickGateway(view.region), TokenMode: pickItem("valid", "valid", "valid", "")}, Object{"event_id": view.id, "seat": seats[0]}, nil)
		}
	}
}

func runRandomRead(gateway int, view *EventView) {
	attempt := Attempt{Gateway: gateway, TokenMode: "valid"}
	if drawChance(0.2) {
		attempt.TokenMode = pickItem("", "", "", "foreign", "newest", "expired")
	}
	attempt.Operation = pickItem("get_seat", "get_seat", "get_seat", "get_seat", "get_seat_range", "get_seat_range", "get_seat_range", "get_hold", "get_order", "list_holds", "list_orders", pickItem("get_event", "get_event", "get_seat_map", "list_events"))
	request := Object{"event_id": view.id}
	switch attempt.Operation {
	case "get_seat":
		request["seat"] = random.Intn(70)
	case "get_seat_range":
		if drawChance(0.7) {
			request["from"], request["count"] = random.Intn(66), 1+random.Intn(10)
		}
	case "get_hold":
		request["hold_id"] = view.pickReservation("h", false).id
	case "get_order":
		request["order_id"] = view.pickReservation("o", false).id
	case "list_holds", "list_orders":
		if drawChance(0.8) {
			request["buyer"] = fmt.Sprint("b", random.Intn(6))
		}
		if drawChance(0.3) {
			request["limit"] = 1 + random.Intn(3)
		}
		if drawChance(0.2) {
			request["page_token"] = view.pickReservation(attempt.Operation[5:6], false).id
		}
	case "list_events":
		request = pickItem(Object{}, Object{"limit": 3, "page_token": view.id})
	}
	if drawChance(0.002) {
		attempt.TokenMode, attempt.ExpectInvalid = "", true
		maps.Copy(request, pickItem(Object{"clock_token": "malformed", "clock_elapsed_ms": 900}, Object{"clock_elapsed_ms": 900}))
	}
	response := sendAttempt(attempt, request, nil)
	if attempt.Operation == "list_orders" && len(request) == 1 && response["outcome"] == "ok" {
		view.mutex.Lock()
		view.orders = nil
		for _, item := range toList(response["orders"]) {
			order := toObject(item)
			view.orders = append(view.orders, KnownReservation{toString(order["order_id"]), toString(order["buyer"]), toInts(order["seats"])})
		}
		random.Shuffle(len(view.orders), func(i, j int) { view.orders[i], view.orders[j] = view.orders[j], view.orders[i] })
		view.mutex.Unlock()
	}
}

func readRandomFeedPage() {
	highest := int(highestIndex.Load())
	request := Object{"from": max(1, pickItem(highest-random.Intn(30), highest+random.Intn(50), random.Intn(highest+1), highest-random.Intn(20000))), "limit": pickItem(1, 7, 60, 200)}
	if drawChance(0.3) {
		request["event"], request["limit"] = pickItem(eventViews...).id, pickItem(1, 7)
	}
	sendAttempt(Attempt{Operation: "read_log", Gateway: pickGateway(""), Transport: pickItem("http", "unary", "stream")}, request, nil)
}

// followFeed records each StreamLog page as an attempt that started when the stream was opened.
func followFeed(eventID string) {
	for from := 1; !stopped.Load(); sleepMillis(100) {
		gateway, start := pickGateway(""), getTime()
		streamContext, cancel := context.WithTimeout(context.Background(), 6*time.Second)
		response, err := openGrpcCall(streamContext, replicas[gateway], "StreamLog", bytes.NewReader(encodeFrame(encodeMessage("ReadLogRequest", Object{"from": from, "event": eventID}))))
		for err == nil {
			var payload []byte
			if payload, err = readFrame(response.Body); err == nil {
				page := normalizeObject(decodeMessage("Response", payload))
				recordResponse(&Attempt{Operation: "stream_log", Transport: "stream", Gateway: gateway, Start: start, Request: encodeJSON(Object{"from": from, "event": eventID})}, page)
				if page["outcome"] == "ok" {
					from = toInt(page["next_index"])
				}
			}
		}
		cancel()
	}
}

var changeCount atomic.Int64

// runChange makes an operator's change with a client id and a revision, and resends it later.
func runChange(operation string, request Object, beforeCommit func()) Object {
	attempt := Attempt{Operation: operation, Gateway: pickResponsiveGateway(), Transport: pickItem("http", "unary"), ChangeID: int(changeCount.Add(1))}
	clientID := callHTTP(replicas[attempt.Gateway], "create_client", nil, attemptTimeout)["client_id"]
	response := callHTTP(replicas[attempt.Gateway], "get_policy", nil, attemptTimeout)
	if beforeCommit != nil {
		go beforeCommit()
	}
	if clientID != nil && response["revision"] != nil {
		fields := Object{"client_id": clientID, "sequence": 1, "expected_revision": toInt(response["revision"])}
		for range 2 {
			resend := attempt
			startTask(func() {
				sleepMillis(pickItem(0, 100, 1000, 4000, 9000))
				resend.Gateway = pickGateway("")
				sendAttempt(resend, request, fields)
			})
		}
		response = sendAttempt(attempt, request, fields)
	}
	logLine("change %d %s %s: %s", attempt.ChangeID, operation, encodeJSON(request), encodeJSON(response))
	return response
}

func runOperator() {
	for ; !stopped.Load(); sleepMillis(300 + random.Intn(*changeIntervalMillis*2)) {
		switch draw := random.Intn(100); {
		case draw < 35:
			runChange("move_leader", Object{"replica_id": pickItem(replicas...).ID}, nil)
		case draw < 65:
			runChange("set_policy", Object{"replication_quorum": pickItem(0, 0, 3, 3, 4, 5, 6, 7, 7)}, nil)
		case draw < 78:
			runChange("set_policy", Object{"read_strategy": pickReadStrategy()}, nil)
		case draw < 84:
			runChange("set_policy", Object{"leader": pickItem("auto", "auto", "auto", "auto", pickItem(regions...), pickItem(replicas...).ID)}, nil)
		case draw < 89:
			runChange("set_policy", Object{"excluded_leaders": pickItem("", "", pickItem(regions...))}, nil)
		case draw < 93:
			runChange("set_policy", Object{"paused": drawChance(0.15)}, nil)
		default:
			runChange("announce_sale", pickItem(Object{"region": pickItem(regions...), "opens_at_ms": int(time.Now().UnixMilli()) + random.Intn(6000)}, Object{"region": pickItem(regions...), "cancel": true}), nil)
		}
	}
}

func setUpWorkload() {
	var group sync.WaitGroup
	for slot := range sessions {
		group.Go(func() {
			for try := 0; try < 20 && sessions[slot].Load() == nil; try++ {
				createSession(slot)
			}
		})
	}
	group.Wait()
	for i := range 8 {
		eventViews = append(eventViews, &EventView{id: fmt.Sprint("shared", i), volatile: i >= 5})
	}
	for _, region := range regions {
		for i := range 2 {
			eventViews = append(eventViews, &EventView{id: fmt.Sprint(region, i), region: region, volatile: i == 1})
		}
	}
	for _, view := range eventViews {
		group.Go(func() { runWrite(0, "create_event", buildCreateEvent(view)) })
	}
	group.Wait()
}

func runWorkload() {
	startTask(func() { followFeed("") })
	startTask(func() { followFeed("shared6") })
	if *changeIntervalMillis > 0 {
		startTask(runOperator)
	}
	largeRecord := make([]byte, 120000)
	rand.New(rand.NewSource(*seed)).Read(largeRecord)
	nextShift := 0
	for range time.Tick(10 * time.Millisecond) {
		if stopped.Load() {
			return
		}
		if getTime() > nextShift {
			hotRegion.Store(int64(random.Intn(len(regions))))
			nextShift = getTime() + (8+random.Intn(20))*1e6
		}
		recordProbability := float64(*largeRecordRate) / 100
		if *sendsBursts {
			if recordProbability *= 10; getTime()%30e6 < 27e6 {
				recordProbability = 0
			}
		}
		if drawChance(recordProbability) {
			startTask(func() {
				runWrite(pickGateway(""), "append_record", Object{"data": largeRecord[random.Intn(50000):][:pickItem(65536, 65000, 50000)]})
			})
		}
		if drawChance(0.15) {
			startTask(readRandomFeedPage)
		}
		if drawChance(0.03) {
			startTask(func() { createSession(16 + random.Intn(len(sessions)-16)) })
		}
		for i := 0; i < *rate/100 && inFlightCount.Load() < 40000; i++ {
			startTask(func() {
				view, region, writeShare := pickItem(eventViews...), "", 0.4
				if drawChance(0.6) {
					region = regions[hotRegion.Load()]
				}
				if view.region != "" {
					writeShare = 0.04
				}
				isWrite := drawChance(writeShare)
				if view.region != "" && (!isWrite && drawChance(0.97) || isWrite && drawChance(0.5)) {
					region = view.region
				}
				if isWrite {
					runRandomWrite(pickGateway(region), view)
				} else {
					runRandomRead(pickGateway(region), view)
				}
			})
		}
	}
}
