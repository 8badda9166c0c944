# For --gateways 2: one event's sale while gateways and replicas fail.
seed: 1
clients: 3000
events:
  - {name: tokyo-sale, region: tokyo, count: 1, seats: 60000}
catalog: {events_per_region: 20, seats: 2000}
phases:
  - name: sale
    duration_s: 35
    rate: 10000
    read_fraction: 0.5
    regions: {tokyo: 1}
    sale: tokyo-sale
    sale_share: {hot: 1, other: 1}
    zipf: 0.5
    reads: {seat: 0.6, range: 0.35, summary: 0.05}
    writes: {hold: 0.46, purchase: 0.04, release: 0.46, refund: 0.04}
faults:
  - {at_s: 4, action: kill, targets: [tokyo-gateway-1], duration_s: 1}
  - {at_s: 14, action: kill, targets: [leader], duration_s: 3}
  - {at_s: 27, action: pause, targets: [tokyo-gateway-2], duration_s: 3}
