# Port mapping blames "the router at 0.0.0.0"

Fixed. The default route of PPPoE or a tunnel has no next hop, which the library reports as 0.0.0.0.

The node now takes the first default route that has one, or says that the host has no router to ask.

## Test

`TestARouteWithoutANextHopIsNoRouter`.
