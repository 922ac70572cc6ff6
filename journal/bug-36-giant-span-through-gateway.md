# Bug 36: Giant spans through a gateway take a node past its memory limit

The docs admitted it, and a model tester (overload) reproduced it. It is open, and no fix has been tried.

## How it showed

With requests of 189 MB at gateways and at writers at once, a writer of 1 GiB reached 1,094 MiB, in two runs of four. One later run peaked at 966, which proves nothing.

## Cause

A writer takes in a forwarded part before it has reserved anything, beside the giant request that it holds as a gateway itself.

## A way to fix it

Reserving after the part has arrived is too late. The gateway should offer a part of over 32 MiB by its size. The writer would then reserve that from
its memory for ingest, and fetch the part from the gateway. A gateway that dies meanwhile would leave nothing reserved.
