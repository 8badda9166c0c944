"""A minimal gRPC client, with which a test decides when bytes are sent and read."""

import socket
import struct

DATA, HEADERS, RST_STREAM, SETTINGS, PING, WINDOW_UPDATE = 0, 1, 3, 4, 6, 8
END_STREAM = ACK = 1
END_HEADERS = 4
INITIAL_WINDOW_SIZE = 4
DEFAULT_WINDOW_BYTES = 65535
RECEIVE_WINDOW_BYTES = 1 << 20
MAX_FRAME_BYTES = 16384


def encode_varint(value):
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_varint(value >> 7)


def encode_field(number, value):
    """Encodes an int as a varint field, and a str or bytes as a length-delimited field."""
    if isinstance(value, int):
        return encode_varint(number << 3) + encode_varint(value)
    value = value.encode() if isinstance(value, str) else value
    return encode_varint(number << 3 | 2) + encode_varint(len(value)) + value


class GrpcConnection:
    """One HTTP/2 connection that obeys flow control. It reads only in read_frame, and drops the data."""

    def __init__(self, port):
        self.socket = socket.create_connection(("127.0.0.1", port), 20)
        self.reader = self.socket.makefile("rb")
        self.next_stream_id = 1
        self.initial_window = DEFAULT_WINDOW_BYTES
        self.send_windows = {0: DEFAULT_WINDOW_BYTES}
        self.ended_streams = set()
        self.socket.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n")
        self.send_frame(SETTINGS, 0, 0, struct.pack(">HI", INITIAL_WINDOW_SIZE, RECEIVE_WINDOW_BYTES))
        self.send_frame(WINDOW_UPDATE, 0, 0, struct.pack(">I", RECEIVE_WINDOW_BYTES - DEFAULT_WINDOW_BYTES))
        while self.read_frame() != (SETTINGS, ACK):
            pass

    def close(self):
        self.reader.close()
        self.socket.close()

    def send_frame(self, frame_type, flags, stream_id, payload=b""):
        self.socket.sendall(
            len(payload).to_bytes(3, "big") + struct.pack(">BBI", frame_type, flags, stream_id) + payload)

    def read_bytes(self, byte_count):
        data = self.reader.read(byte_count)
        if len(data) < byte_count:
            raise ConnectionError("the server closed the connection")
        return data

    def read_frame(self):
        """Returns the frame's type and flags."""
        header = self.read_bytes(9)
        frame_type, flags, stream_id = struct.unpack(">BBI", header[3:])
        payload = self.read_bytes(int.from_bytes(header[:3], "big"))
        if frame_type == DATA and payload:
            for window_id in (0, stream_id):
                self.send_frame(WINDOW_UPDATE, 0, window_id, struct.pack(">I", len(payload)))
        elif frame_type == SETTINGS and not flags & ACK:
            settings = dict(struct.iter_unpack(">HI", payload))
            self.initial_window = settings.get(INITIAL_WINDOW_SIZE, self.initial_window)
            self.send_frame(SETTINGS, ACK, 0)
        elif frame_type == PING and not flags & ACK:
            self.send_frame(PING, ACK, 0, payload)
        elif frame_type == WINDOW_UPDATE:
            self.send_windows[stream_id] += int.from_bytes(payload, "big")
        if frame_type == RST_STREAM or (frame_type in (DATA, HEADERS) and flags & END_STREAM):
            self.ended_streams.add(stream_id)
        return frame_type, flags

    def start_call(self, method):
        """Returns the stream id."""
        headers = {":method": "POST", ":scheme": "http", ":path": "/sunlog.v1.Sunlog/" + method,
                   ":authority": "127.0.0.1", "content-type": "application/grpc", "te": "trailers"}
        block = b"".join(bytes([0, len(name)]) + name.encode() + bytes([len(value)]) + value.encode()
                         for name, value in headers.items())
        stream_id = self.next_stream_id
        self.next_stream_id += 2
        self.send_windows[stream_id] = self.initial_window
        self.send_frame(HEADERS, END_HEADERS, stream_id, block)
        return stream_id

    def send_data(self, stream_id, data, ends_stream=False):
        offset = 0
        while offset < len(data) and stream_id not in self.ended_streams:
            length = min(MAX_FRAME_BYTES, len(data) - offset, self.send_windows[0], self.send_windows[stream_id])
            if length == 0:
                self.read_frame()
                continue
            offset += length
            flags = END_STREAM if ends_stream and offset == len(data) else 0
            self.send_frame(DATA, flags, stream_id, data[offset - length:offset])
            self.send_windows[0] -= length
            self.send_windows[stream_id] -= length

    def send_call(self, method, message):
        stream_id = self.start_call(method)
        self.send_data(stream_id, struct.pack(">BI", 0, len(message)) + message, ends_stream=True)
        return stream_id

    def execute_call(self, method, message):
        stream_id = self.send_call(method, message)
        while stream_id not in self.ended_streams:
            self.read_frame()
