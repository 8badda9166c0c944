// HTTP and gRPC clients that use only the standard library. Both return the JSON form of a
// response, without default values.
package main

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"net/http"
	"net/url"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"time"
)

type Object = map[string]any

type protoField struct {
	name, typeName string
	number         int
	repeated       bool
}

var fieldsByName = map[string]map[string]protoField{}
var fieldsByNumber = map[string]map[int]protoField{}
var enumNames = map[string][]string{"Outcome": {"", "ok", "rejected", "invalid", "unknown"}, "SeatState": {"", "free", "held", "sold", "blocked"}}

func loadSchema() {
	messagePattern := regexp.MustCompile(`^message (\w+)`)
	fieldPattern := regexp.MustCompile(`^\s+(repeated |optional )?(\w+) (\w+) = (\d+);`)
	for _, file := range []string{"sunlog", "inventory", "admin"} {
		text, err := os.ReadFile("api/src/main/proto/sunlog/v1/" + file + ".proto")
		requireNoError(err)
		message := ""
		for _, line := range strings.Split(string(text), "\n") {
			if match := messagePattern.FindStringSubmatch(line); match != nil {
				message = match[1]
				fieldsByName[message], fieldsByNumber[message] = map[string]protoField{}, map[int]protoField{}
			} else if match := fieldPattern.FindStringSubmatch(line); match != nil {
				number, _ := strconv.Atoi(match[4])
				field := protoField{match[3], match[2], number, match[1] == "repeated "}
				fieldsByName[message][field.name], fieldsByNumber[message][number] = field, field
			}
		}
	}
}

func toInt(value any) int {
	switch number := value.(type) {
	case int:
		return number
	case float64:
		return int(number)
	}
	return 0
}
func toString(value any) string { text, _ := value.(string); return text }
func toBool(value any) bool     { flag, _ := value.(bool); return flag }
func toObject(value any) Object { object, _ := value.(Object); return object }
func toList(value any) []any {
	if numbers, ok := value.([]int); ok {
		list := make([]any, len(numbers))
		for i, number := range numbers {
			list[i] = number
		}
		return list
	}
	list, _ := value.([]any)
	return list
}
func toInts(value any) (numbers []int) {
	for _, item := range toList(value) {
		numbers = append(numbers, toInt(item))
	}
	return
}
func encodeJSON(value any) string { text, _ := json.Marshal(value); return string(text) }
func decodeJSON(text string) (object Object) {
	json.Unmarshal([]byte(text), &object)
	return
}

// normalizeValue copies value without default values, and replaces record data by its checksum.
func normalizeValue(value any) any {
	switch typed := value.(type) {
	case Object:
		result := make(Object, len(typed))
		for key, item := range typed {
			if text, ok := item.(string); ok && key == "data" && !strings.HasPrefix(text, "crc:") {
				item, _ = base64.StdEncoding.DecodeString(text)
			}
			item = normalizeValue(item)
			if list, ok := item.([]any); ok {
				if len(list) > 0 {
					result[key] = item
				}
			} else if _, ok := item.(Object); ok || !(item == nil || item == 0 || item == "" || item == false) {
				result[key] = item
			}
		}
		return result
	case []int:
		return toList(typed)
	case []byte:
		if len(typed) == 0 {
			return ""
		}
		return fmt.Sprintf("crc:%d:%x", len(typed), crc32.ChecksumIEEE(typed))
	case []any:
		result := make([]any, len(typed))
		for i, item := range typed {
			result[i] = normalizeValue(item)
		}
		return result
	case float64:
		return int(typed)
	}
	return value
}
func normalizeObject(object Object) Object { return normalizeValue(object).(Object) }

func encodeMessage(message string, object Object) (output []byte) {
	for key, value := range object {
		field, ok := fieldsByName[message][key]
		if !ok {
			panic("message " + message + " has no field " + key)
		}
		values := []any{value}
		if field.repeated {
			values = toList(value)
		} else if field.typeName == "SeatList" {
			values = []any{Object{"numbers": value}}
		}
		for _, item := range values {
			var payload []byte
			switch typed := item.(type) {
			case string:
				payload = []byte(typed)
			case []byte:
				payload = typed
			case Object:
				payload = encodeMessage(field.typeName, typed)
			default:
				number := toInt(item)
				if item == true {
					number = 1
				}
				output = binary.AppendUvarint(binary.AppendUvarint(output, uint64(field.number<<3)), uint64(number))
				continue
			}
			output = append(binary.AppendUvarint(binary.AppendUvarint(output, uint64(field.number<<3|2)), uint64(len(payload))), payload...)
		}
	}
	return
}

func decodeMessage(message string, input []byte) Object {
	object := Object{}
	for len(input) > 0 {
		tag, size := binary.Uvarint(input)
		input = input[size:]
		field := fieldsByNumber[message][int(tag>>3)]
		var values []any
		switch tag & 7 {
		case 0:
			number, size := binary.Uvarint(input)
			input = input[size:]
			if names := enumNames[field.typeName]; names != nil {
				values = append(values, names[number])
			} else if field.typeName == "bool" {
				values = append(values, number != 0)
			} else {
				values = append(values, int(number))
			}
		case 1:
			values, input = append(values, math.Float64frombits(binary.LittleEndian.Uint64(input))), input[8:]
		case 2:
			length, size := binary.Uvarint(input)
			payload := input[size : size+int(length)]
			input = input[size+int(length):]
			switch field.typeName {
			case "":
			case "string":
				values = append(values, string(payload))
			case "bytes":
				values = append(values, payload)
			case "int32", "int64":
				for len(payload) > 0 {
					number, size := binary.Uvarint(payload)
					values, payload = append(values, int(number)), payload[size:]
				}
			case "SeatList":
				values = append(values, decodeMessage("SeatList", payload)["numbers"])
			default:
				child := decodeMessage(field.typeName, payload)
				if message == "Response" || message == "Request" {
					for key, item := range child {
						object[key] = item
					}
					if message == "Request" {
						object["operation"] = field.name
					}
					continue
				}
				if message == "LogEntry" {
					object["kind"] = field.name
				}
				values = append(values, child)
			}
		default:
			panic(fmt.Sprintf("message %s has wire type %d", message, tag&7))
		}
		if field.repeated {
			object[field.name] = append(toList(object[field.name]), values...)
		} else if field.name != "" && len(values) > 0 {
			object[field.name] = values[0]
		}
	}
	return object
}

var httpRoutes = map[string]string{
	"create_client": "POST /clients", "create_event": "POST /events", "open_event": "POST /events/:event_id/open",
	"close_event": "POST /events/:event_id/close", "add_sections": "POST /events/:event_id/sections",
	"block_seats": "POST /events/:event_id/block", "unblock_seats": "POST /events/:event_id/unblock",
	"cancel_event": "POST /events/:event_id/cancel", "delete_event": "POST /events/:event_id/delete",
	"create_hold": "POST /events/:event_id/holds", "purchase_hold": "POST /events/:event_id/holds/:hold_id/purchase",
	"release_hold": "POST /events/:event_id/holds/:hold_id/release", "extend_hold": "POST /events/:event_id/holds/:hold_id/extend",
	"create_order": "POST /events/:event_id/orders", "refund_order": "POST /events/:event_id/orders/:order_id/refund",
	"exchange_seats": "POST /events/:event_id/orders/:order_id/exchange", "append_record": "POST /log",
	"get_seat": "GET /events/:event_id/seats/:seat", "get_seat_range": "GET /events/:event_id/seats", "get_event": "GET /events/:event_id",
	"get_seat_map": "GET /events/:event_id/map", "list_events": "GET /events", "get_hold": "GET /events/:event_id/holds/:hold_id",
	"get_order": "GET /events/:event_id/orders/:order_id", "list_holds": "GET /events/:event_id/holds", "list_orders": "GET /events/:event_id/orders",
	"read_log": "GET /log", "get_status": "GET /status", "move_leader": "POST /admin/leader", "set_policy": "POST /admin/policy",
	"announce_sale": "POST /admin/announce", "explain_controller": "GET /admin/explain", "get_policy": "GET /admin/policy",
}

const attemptTimeout = 8 * time.Second

var httpClient = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 400, MaxConnsPerHost: 1200, DisableCompression: true}}
var grpcClient = createGrpcClient()

func createGrpcClient() *http.Client {
	protocols := new(http.Protocols)
	protocols.SetUnencryptedHTTP2(true)
	return &http.Client{Transport: &http.Transport{Protocols: protocols, DisableCompression: true, MaxConnsPerHost: 8}}
}

func createTransportError(err error) Object {
	return Object{"outcome": "transport_error", "message": err.Error()}
}

func callHTTP(replica *Replica, operation string, request Object, timeout time.Duration) Object {
	method, path, _ := strings.Cut(httpRoutes[operation], " ")
	fields, query := Object{}, url.Values{}
	for key, value := range request {
		if strings.Contains(path+"/", ":"+key+"/") {
			path = strings.Replace(path, ":"+key, fmt.Sprint(value), 1)
		} else if method == "GET" {
			query.Set(key, fmt.Sprint(value))
		} else {
			fields[key] = value
		}
	}
	var body io.Reader
	if len(fields) > 0 {
		body = strings.NewReader(encodeJSON(fields))
	} else if len(query) > 0 {
		path += "?" + query.Encode()
	}
	callContext, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	call, _ := http.NewRequestWithContext(callContext, method, replica.HTTP+"/v1"+path, body)
	addToken(call)
	response, err := httpClient.Do(call)
	if err != nil {
		return createTransportError(err)
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	var object Object
	if err == nil {
		err = json.Unmarshal(text, &object)
	}
	if err != nil {
		return createTransportError(err)
	}
	object["http_status"] = response.StatusCode
	if response.StatusCode == 503 && response.Header.Get("Retry-After") == "" {
		object["http_status"] = -503
	}
	return normalizeObject(object)
}

func encodeFrame(payload []byte) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(payload))), payload...)
}

func readFrame(reader io.Reader) ([]byte, error) {
	header := make([]byte, 5)
	if _, err := io.ReadFull(reader, header); err != nil {
		return nil, err
	}
	payload := make([]byte, binary.BigEndian.Uint32(header[1:]))
	_, err := io.ReadFull(reader, payload)
	return payload, err
}

func openGrpcCall(callContext context.Context, replica *Replica, method string, body io.Reader) (*http.Response, error) {
	call, _ := http.NewRequestWithContext(callContext, "POST", grpcScheme+replica.Grpc+"/sunlog.v1.Sunlog/"+method, body)
	call.Header.Set("content-type", "application/grpc")
	call.Header.Set("te", "trailers")
	addToken(call)
	return grpcClient.Do(call)
}

func callUnary(replica *Replica, operation string, request Object, timeout time.Duration) Object {
	message := fieldsByName["Request"][operation].typeName
	callContext, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	response, err := openGrpcCall(callContext, replica, strings.TrimSuffix(message, "Request"), bytes.NewReader(encodeFrame(encodeMessage(message, request))))
	if err != nil {
		return createTransportError(err)
	}
	defer response.Body.Close()
	payload, err := readFrame(response.Body)
	if err != nil {
		return createTransportError(err)
	}
	io.Copy(io.Discard, response.Body)
	return normalizeObject(decodeMessage("Response", payload))
}

// ExecuteStream batches requests on one Execute call.
type ExecuteStream struct {
	mutex   sync.Mutex
	queue   chan Object
	waiters map[int]chan Object
	nextID  int
	context context.Context
}

func openExecuteStream(replica *Replica) *ExecuteStream {
	streamContext, cancel := context.WithCancel(context.Background())
	stream := &ExecuteStream{queue: make(chan Object, 65536), waiters: map[int]chan Object{}, context: streamContext}
	reader, writer := io.Pipe()
	go func() {
		defer writer.Close()
		for {
			select {
			case <-streamContext.Done():
				return
			case request := <-stream.queue:
				time.Sleep(2 * time.Millisecond)
				requests := []any{request}
				for len(stream.queue) > 0 && len(requests) < 50 {
					requests = append(requests, <-stream.queue)
				}
				writer.Write(encodeFrame(encodeMessage("RequestBatch", Object{"requests": requests})))
			}
		}
	}()
	go func() {
		defer cancel()
		defer reader.Close()
		response, err := openGrpcCall(streamContext, replica, "Execute", reader)
		if err != nil {
			time.Sleep(100 * time.Millisecond)
			return
		}
		for {
			payload, err := readFrame(response.Body)
			if err != nil {
				return
			}
			for _, item := range toList(decodeMessage("ResponseBatch", payload)["responses"]) {
				answer := normalizeObject(toObject(item))
				stream.mutex.Lock()
				waiter := stream.waiters[toInt(answer["request_id"])]
				delete(stream.waiters, toInt(answer["request_id"]))
				stream.mutex.Unlock()
				if waiter == nil {
					logLine("VIOLATION unexpected response on Execute at %s: %s", replica.ID, encodeJSON(answer))
				} else {
					waiter <- answer
				}
			}
		}
	}()
	return stream
}

func callStream(replica *Replica, operation string, request Object, timeout time.Duration) Object {
	replica.mutex.Lock()
	if replica.stream == nil || replica.stream.context.Err() != nil {
		replica.stream = openExecuteStream(replica)
	}
	stream := replica.stream
	replica.mutex.Unlock()
	waiter := make(chan Object, 1)
	stream.mutex.Lock()
	stream.nextID++
	requestID := stream.nextID
	stream.waiters[requestID] = waiter
	stream.mutex.Unlock()
	select {
	case stream.queue <- Object{"request_id": requestID, operation: request}:
	default:
	}
	select {
	case answer := <-waiter:
		return answer
	case <-stream.context.Done():
		return createTransportError(io.ErrClosedPipe)
	case <-time.After(timeout):
		return createTransportError(context.DeadlineExceeded)
	}
}
