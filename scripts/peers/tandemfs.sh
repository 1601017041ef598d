#!/usr/bin/env bash
# tandemfs: 1 block server, 3 lock servers, and 1 node for each mount.
# shellcheck disable=SC2034,SC2154 # The variables belong to measure-system.

# A rename is durable when it returns.
durability_options=()

start_system() {
  mkdir "$data_directory/log"
  mount --bind "$log_directory" "$data_directory/log"
  "$tandemfs" cluster up "$data_directory" --nodes "${#mounts[@]}" --flush-latency 0
}
