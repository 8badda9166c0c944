# Disks are replaced during a sale while bandwidth is scarce: first a distant replica's, and then
# that of the leader's neighbour. The cap covers only the links between replicas, on which the
# leader sends 50 Mbit/s. It leaves as much spare as an interface of 100 Mbit/s that also serves
# the clients.
seed: 29
clients: 30000
events:
  - {name: tokyo-sale, region: tokyo, count: 24, seats: 60000}
catalog: {events_per_region: 400, seats: 2000}
phases:
  - name: tokyo
    duration_s: 90
    ramp_s: 2
    rate: 40000
    read_fraction: 0.8
    regions: {tokyo: 0.8, seoul: 0.05, frankfurt: 0.05, london: 0.05, virginia: 0.05}
    sale: tokyo-sale
    sale_share: {hot: 0.9, other: 0.3}
    foreign_share: 0.1
    zipf: 0.99
    reads: {seat: 0.6, range: 0.35, summary: 0.05}
    writes: {hold: 0.5, purchase: 0.35, release: 0.13, refund: 0.02}
faults:
  - {at_s: 15, action: cap, targets: [tokyo, seoul, frankfurt, london, virginia], mbit_s: 80}
  - {at_s: 35, action: wipe, targets: [virginia-2], duration_s: 1}
  - {at_s: 60, action: wipe, targets: [nearest], duration_s: 1}
