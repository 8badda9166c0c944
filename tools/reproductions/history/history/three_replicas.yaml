regions: {east: 2, west: 1}
rtt_ms:
  east: {west: 40}
local_rtt_ms: 1
