# PUTs without the SDK's pipeline

**Decision.** After the SDK has completed one PUT, `DirectClient` sends the others from a Netty event loop, with the SDK's endpoint, signer and credentials. The SDK still gets every
response that is not a success, a 412 or an overload, and all requests through an HTTP proxy. Ranged GETs use the same client.

## The problem

A broker writes 50 tail objects a second. In a profile of `stock` at 50,000 records/s, the virtual threads of the store's client had 11% of the brokers' CPU time, which is 2.2 ms for each PUT.

| Part | Share of those threads |
|---|---|
| The SDK's stages: endpoint rules, marshalling, interceptors, metrics | About half, spread over hundreds of methods |
| Apache HttpClient, with the body | A quarter. `InputStreamEntity` copies through a 4 KiB buffer, which cannot be changed, so a body of 1 MB takes over 100 system calls |
| The signer | A tenth |
| Parking and resuming a deep stack | The rest |

The stages run too rarely for the optimizing compiler, which works on them for minutes. Segment bodies also used the carrier threads of the tail's PUTs, at the same priority.

## Options

| Option | Estimated from the profile, cores of three brokers at 240,000 records/s | |
|---|---|---|
| Exclude the SDK from the optimizing compiler | | Tried on `batching-fleet`: the compiler used 1.31 instead of 1.58 cores in the first 50 s, and the client no less |
| The signer and the SDK's HTTP client, without the stages | 0.17 less | Keeps the small writes. Not built |
| An own `SdkHttpClient` on Apache's, with large writes | 0.15 less | Keeps the stages. Not built |
| **The event-loop client of the ranged GETs** | 0.4 less | It existed already, so the PUTs cost one class |

## Result

Cores of the store's client in three brokers, on an otherwise idle machine. The ranges cover all steps of one or two runs of each build; the builds did not alternate.

| Workload, records/s | SDK | Direct |
|---|---|---|
| `stock`, 110,000 | 0.26 to 0.32 | 0.08 to 0.10 |
| `large-batch`, 170,000 | 0.29 to 0.48 | 0.10 to 0.11; up to 0.21 in a run with slow PUTs |
| `batching-fleet`, 100,000 | 0.27 to 0.35 | 0.08 to 0.09 |
| The compiler, in the first 50 to 60 s | 1.56 to 1.58 | 1.12 to 1.24, with 10 s more in the mean |

A slow PUT's connection is now simply closed. The SDK gives no access to a connection, so that had taken a HEAD request and relied on the order of its pool; through a proxy, connections are now replaced only by age.

**Wrong guess.** An earlier estimate put the gain at 2.5% of the CPU time, because it counted only the stages. It is about 5%.

**One difference remains**, which an independent tester (a model) found. The SDK also gave up after 30 s of silence; the direct client has only the timeout by size. An unanswered part of 8 MiB therefore fails after 47 s. Bodies under 3.75 MiB are unaffected.
