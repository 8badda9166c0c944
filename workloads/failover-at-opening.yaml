# Each sale opens as a step, and 0.1 s later the leader, which is still at the previous sale, is
# killed, is paused, or loses its whole region.
seed: 23
clients: 30000
events:
  - {name: tokyo-sale, region: tokyo, count: 24, seats: 60000}
  - {name: frankfurt-sale, region: frankfurt, count: 24, seats: 60000}
  - {name: virginia-sale, region: virginia, count: 24, seats: 60000}
catalog: {events_per_region: 400, seats: 2000}
phases:
  - name: start
    duration_s: 20
    ramp_s: 0
    rate: 40000
    read_fraction: 0.8
    regions: {tokyo: 0.05, seoul: 0.05, frankfurt: 0.05, london: 0.05, virginia: 0.8}
    sale: virginia-sale
    sale_share: {hot: 0.9, other: 0.3}
    foreign_share: 0.1
    zipf: 0.99
    reads: {seat: 0.6, range: 0.35, summary: 0.05}
    writes: {hold: 0.5, purchase: 0.35, release: 0.13, refund: 0.02}
  - name: tokyo-kill
    regions: {tokyo: 0.8, seoul: 0.05, frankfurt: 0.05, london: 0.05, virginia: 0.05}
    sale: tokyo-sale
  - name: frankfurt-kill
    regions: {tokyo: 0.05, seoul: 0.05, frankfurt: 0.8, london: 0.05, virginia: 0.05}
    sale: frankfurt-sale
  - name: virginia-kill
    regions: {tokyo: 0.05, seoul: 0.05, frankfurt: 0.05, london: 0.05, virginia: 0.8}
    sale: virginia-sale
  - name: tokyo-pause
    regions: {tokyo: 0.8, seoul: 0.05, frankfurt: 0.05, london: 0.05, virginia: 0.05}
    sale: tokyo-sale
  - name: frankfurt-pause
    regions: {tokyo: 0.05, seoul: 0.05, frankfurt: 0.8, london: 0.05, virginia: 0.05}
    sale: frankfurt-sale
  - name: virginia-pause
    regions: {tokyo: 0.05, seoul: 0.05, frankfurt: 0.05, london: 0.05, virginia: 0.8}
    sale: virginia-sale
  - name: tokyo-region
    regions: {tokyo: 0.8, seoul: 0.05, frankfurt: 0.05, london: 0.05, virginia: 0.05}
    sale: tokyo-sale
  - name: frankfurt-region
    regions: {tokyo: 0.05, seoul: 0.05, frankfurt: 0.8, london: 0.05, virginia: 0.05}
    sale: frankfurt-sale
  - name: virginia-region
    regions: {tokyo: 0.05, seoul: 0.05, frankfurt: 0.05, london: 0.05, virginia: 0.8}
    sale: virginia-sale
faults:
  - {at_s: 20.1, action: kill, targets: [leader], duration_s: 4}
  - {at_s: 40.1, action: kill, targets: [leader], duration_s: 4}
  - {at_s: 60.1, action: kill, targets: [leader], duration_s: 4}
  - {at_s: 80.1, action: pause, targets: [leader], duration_s: 4}
  - {at_s: 100.1, action: pause, targets: [leader], duration_s: 4}
  - {at_s: 120.1, action: pause, targets: [leader], duration_s: 4}
  - {at_s: 140.1, action: kill, targets: [leader_region], duration_s: 4}
  - {at_s: 160.1, action: kill, targets: [leader_region], duration_s: 4}
  - {at_s: 180.1, action: kill, targets: [leader_region], duration_s: 4}
