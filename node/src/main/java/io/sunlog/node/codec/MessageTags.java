package io.sunlog.node.codec;

/** The first byte of each encoded message. */
final class MessageTags {
  static final int HEARTBEAT = 1;
  static final int HEARTBEAT_REPLY = 2;
  static final int VOTE_REQUEST = 3;
  static final int VOTE_REPLY = 4;
  static final int APPEND = 5;
  static final int APPEND_ACCEPTED = 6;
  static final int RELAYED_APPEND = 75;
  static final int APPEND_REJECTED = 7;
  static final int CONTROLLER_STATE = 8;
  static final int PROPOSE = 9;
  static final int READ_PROBE = 10;
  static final int PROBE_REPLY = 11;
  static final int PROXY_REQUEST = 12;
  static final int PROXY_REPLY = 13;
  static final int SNAPSHOT_OFFER = 14;
  static final int SNAPSHOT_CHUNK_REQUEST = 15;
  static final int SNAPSHOT_CHUNK = 16;
  static final int DEMAND_REPORT = 17;
  static final int GRANT_PROBE = 18;
  static final int GRANT_CONFIRMATION = 19;
  static final int REGIONAL_READ = 20;
  static final int RELEASE_REQUEST = 21;
  static final int RELEASE = 22;
  static final int CATCH_UP_REQUEST = 36;
  static final int CATCH_UP_REPLY = 37;
  static final int LOG_CHUNK_REQUEST = 38;
  static final int LOG_CHUNK = 39;
  static final int FAST_VOTE = 30;
  static final int FEED = 40;
  static final int PROXY_BATCH = 60;
  static final int REGIONAL_REPLY = 70;
  static final int CONTINUITY_CHECK = 91;
  static final int LOG_TAIL_REQUEST = 92;
  static final int LOG_TAIL_CHUNK = 93;
  static final int TRANSFER_REPORT = 96;
  static final int LINK_PROBE_REQUEST = 120;
  static final int LINK_PROBE_PADDING = 121;
  static final int LINK_PROBE_RECEIPT = 122;
  static final int LINK_PROBE_FAILURE = 123;

  private MessageTags() {}
}
