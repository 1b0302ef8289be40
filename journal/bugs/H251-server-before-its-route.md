# H251: a server with `--wait` exited if it had no route to its stores yet

**How it showed.** An independent tester of the operator's tools found it. With the packaged `listen = "0.0.0.0:10810"`, a server that started before DNS or the route was up exited with "give --advertise". After a site's power cut, that could leave no server.

**Cause.** It learns its own address from the route to a store, and looked only once.

**Fix.** With `--wait`, one that finds no address, and lacks a route to some store, first waits for the stores and then looks again. The first fix asked for no route to any, and an independent attack broke it with one store on loopback.

**Tests.** The trials `server-before-its-route` and `server-before-its-second-route`, which fail without their fixes.
