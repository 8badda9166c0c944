# A replica is rebuilt over 176 ms during the main job, with every replica capped at 1 Gbit/s.
# It needs topologies/three.yaml and a large state: see tools/large_state.py.
seed: 31
clients: 30000
events:
  - {name: tokyo-sale, region: tokyo, count: 24, seats: 60000}
catalog: {events_per_region: 400, seats: 2000}
phases:
  - name: tokyo
    duration_s: 100
    ramp_s: 2
    rate: 40000
    read_fraction: 0.8
    regions: {tokyo: 0.95, seoul: 0.05}
    sale: tokyo-sale
    sale_share: {hot: 0.9, other: 0.3}
    foreign_share: 0.1
    zipf: 0.99
    reads: {seat: 0.6, range: 0.35, summary: 0.05}
    writes: {hold: 0.5, purchase: 0.35, release: 0.13, refund: 0.02}
faults:
  - {at_s: 1, action: cap, targets: [tokyo, seoul, virginia], mbit_s: 1000}
  - {at_s: 35, action: wipe, targets: [virginia-1], duration_s: 1}
