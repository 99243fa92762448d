# Ordering changes by revision

## The problem

A caller sets the reply red, gives that call up, and sets blue. Red must not take effect after blue. The daemon guessed whether red's caller was still there, from the state of its socket. From another host the hang-up can be lost or late, and the node then [signed red](bugs/closed/resent-call-wins.md). A timed wait for the hang-up made that rarer, and bred two more bugs: [one](bugs/closed/waiting-call-wins.md) and [two](bugs/closed/change-waits-a-second.md). The caller knows which call came first, so it should say so.

## Options

| Rule | Verdict |
|---|---|
| Wait two round trips for a hang-up (dc743fb) | Built. Red won 1 of 72 trials under plain loss, and always if it was held up. A change on another connection took three round trips |
| Each client numbers its calls | Needs a table of clients, and forgetting one is unsafe. An application that restarts is a new client, so its last run's red can still win |
| Refuse a change on a connection older than the last change | Fails programs that keep several connections |
| **Compare and swap, as in etcd** (e5ee90b4) | One number for each subject, and it holds across a caller's restart |

The middle two fail by argument, and were not built.

Red and blue carry the same revision. If blue lands first, red is refused. If red does, blue is refused and made again. Revisions start at random, so a call for an earlier run of the daemon does not fit either. Each named stream has its own, or two schedules that set their queries 20 times a second would keep refusing each other.

## Who has to send it

The plan was to require it over TCP. But on loopback, as on the Unix socket, the kernel has the hang-up before the caller's next call, so those programs would have broken for nothing. So at first it was required only from another host. To leave it optional there would have kept the wrong vote as the default.

A reply has the revision only if the request had one, so a plain call still gets `{}`. The refusal gives it as the last word of its message, which reads the same in JSON, gRPC and pipes.

## Results and cost

In a test, a link holds a call up, loses its hang-up, and delivers it after a later one. It changes nothing, for five methods, with and without a restart of the caller.

The Go client's first change of each subject takes two round trips, and so does one after another client's. All others take one. A far client can be kept retrying by a near one that changes the same subject in each of its round trips.

## A wrong guess

The client's loop for stale revisions first stood outside its four tries after a hang-up. Behind a proxy that lost each successful reply, every repeat was stale and began four new tries, so `publish` never ended. The loop is now inside a try, and net/http's own uncounted repeats are off for changes.

## Left

A tunnel to the Unix socket makes a far caller look local, so nothing makes that caller send a revision. The Go client always does. `TakeQueries` has none: a late one [could cost votes for 5 s](bugs/closed/k40-late-take.md), until [it was refused beside a reply](last-change-chooses.md).

## A second reading

A raw client gave up `SetMinPrefixes`, and then set another floor. It called a paused daemon directly, or as a proxy would that delivers the first call late, with its hang-up just behind. The call that was given up won so often in 30:

| | dc743fb | Required from another host |
|---|---|---|
| Directly, on loopback or the Unix socket | 0 | 0 |
| Proxy to loopback, hang-up at once | 0 | 8 |
| The same, 0.5 ms later | 0 | 30 |
| The same, 10 ms later | 30 | 30 |
| Proxy to the Unix socket, 0.5 ms later | 29 | 29 |

So loopback had become less safe, and a tunnel is the usual way to reach an API without authentication. An address does not say where a caller is. The revision is now required over all TCP, and the test of addresses has gone. The price is that programs on loopback get an error until they send it. Bringing back a wait of 1 ms would have spared them, but leaves the fourth row.

The four tests of the wait have a stricter successor, in which the hang-up never comes. It could hang, when its link held up headers whose body was never sent, and that is mended. By reading only: a call for an earlier run of the daemon is stale, and a far client that a near one keeps retrying fails with nothing changed.
