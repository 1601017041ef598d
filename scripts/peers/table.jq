# Formats the results of measure-system as one row for each system in $ARGS.positional and layout.
# Rates and latencies are medians of the runs; error and mismatch counts are sums.

def get_median: sort | (.[(length - 1) / 2 | floor] + .[length / 2 | floor]) / 2;

def format_median($key; $scale):
  map(.[$key] | numbers) | if . == [] then "-" else get_median * $scale | round / $scale end;

def pad_left($width): tostring | (" " * ($width - length) // "") + .;
def pad_right($width): . + (" " * ($width - length) // "");

def format_errors:
  [.[] | (.errors, .mismatches) // {} | to_entries[]]
    + [{key: "not_run", value: ($repeat_count - length)} | select(.value > 0)]
  | group_by(.key)
  | map("\(.[0].key) \(map(.value) | add)")
  | if . == [] then "0" else join(", ") end;

def format_row:
  (.[0] | pad_right(10)) + (.[1] | pad_right(6)) + (.[2] | pad_left(13)) + (.[3] | pad_left(9))
    + "  " + .[4];

["system", "layout", "deliveries/s", "p99 ms", "errors"],
(
  $ARGS.positional[] as $system
  | ("hot", "spread", "race") as $layout
  | map(select(.system == $system and .layout == $layout))
  | [$system, $layout, format_median("rate"; 1), format_median("p99_ms"; 10), format_errors]
)
| format_row
