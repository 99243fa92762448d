# A seed that is the nodes' own balancer

## Problem

14 pods started together, with their Service's address as their only seed. Their first flows made two groups, and none served in 4 minutes. The kernel keeps a UDP flow for as long as it is used, and a node that is stuck asks its seed every 8 s from one port.

## Options

| Option | Verdict |
|---|---|
| Telling operators to use a headless Service | A default must be safe |
| Leaving the seed alone until the flow expires | That takes up to 3 minutes |
| Pulling a list through a passing socket | Works with any balancer, but is a second way to make requests, outside the core |
| **A knock, and a call back** | The node already knocks from passing ports, and a ping names the address that it was sent to |

A node that is stuck, in a network without sectors, knocks at each seed. A node that gets a knock for one of its own seeds pings the caller's IP address, at its own port. Large networks don't knock, since a halt would double the load on their seeds.

## Figures

With the kernel's balancer in namespaces, all 14 served after 14.6 s from two forced groups, and after 8.5 s from random flows. Each ran once.

At first it knocked only at seeds that answered. A pod whose flow leads back to itself finds its seed silent, and stayed alone in 2 modelled starts of 12. Now none of 24 does.

## Left

The pods must listen on one port, and the balancer must keep their addresses. A forged knock buys one ping, at most four times a second, and can so keep the real ones from being returned.
