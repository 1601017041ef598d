#pragma once

// The pre-shared key that authenticates every connection. Its file has the format of GnuTLS's
// psktool, one line "tandemfs:HEX", so that NBD clients can use it too.

#include <filesystem>

#include "base/bytes.h"
#include "base/result.h"

namespace tandemfs {

inline constexpr std::string_view kClusterKeyIdentity = "tandemfs";

struct ClusterKey {
  Bytes secret;

  bool operator==(const ClusterKey&) const = default;
};

ClusterKey generate_cluster_key();

// Fails if the file is accessible to the group or to others, or holds no key of 16 to 64 bytes.
Result<ClusterKey> read_cluster_key(const std::filesystem::path& path);

// Durably creates the file with mode 0600. Fails with EEXIST if it exists.
Status write_cluster_key(const std::filesystem::path& path, const ClusterKey& key);

}  // namespace tandemfs
