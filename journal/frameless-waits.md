# Waits and spawns without a coroutine frame

## Problem

Each spawned task had a second frame that owned it, and each `Event::wait`, `Stream::receive` and `receive_frame` had a frame only to hold a loop
around a condition. A frame is an allocation, and the budget for a delivery is 30 of them.

## Decision

These parts of `experiments/hot_path_rewrite` are ported:

- A spawned task holds its scope's hook in its own frame.
- The scheduler tests a waiter's condition before it resumes the coroutine, so the loop needs no frame. `make_task` wraps such a wait for a function that takes a `Task`.
- A stream separates `poll_input` from `take_input`, so that receiving is such a wait.

One difference from the rewrite: a cancelled task leaves its scope before its frame is destroyed. Otherwise a destructor that closes the scope would cancel it again.

## Result

The callgrind step of `bench/counts`, with 2 nodes and 2,000 entries, one run each, when a delivery still had 31 FUSE requests and 24 pings:

| For one delivery | Instructions | Allocations |
| --- | --- | --- |
| Before | 914,900 | 1,357 |
| After | 903,600 | 1,298 |

That is 1.2% and 4.3%. The profile then showed two more frames, 66 allocations, for reading the block server's replies. They are removed too, but that step was not measured alone.
Most remaining frames belong to the functions of `src/fs`.

`TaskSource` lets a transaction that finishes at once be a `Task` without a frame; its gain is the transaction's. A pool of frames changed no rate (`delivery-cost.md`).
