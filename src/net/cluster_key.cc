#include "net/cluster_key.h"

#include <fmt/format.h>
#include <gnutls/crypto.h>
#include <sys/stat.h>

#include <boost/algorithm/hex.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <sstream>

#include "base/check.h"
#include "base/text_file.h"

namespace tandemfs {
namespace {

constexpr size_t kGeneratedKeyBytes = 32;
constexpr size_t kMinKeyBytes = 16;
constexpr size_t kMaxKeyBytes = 64;
constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

std::optional<ClusterKey> decode_key(const std::string& digits) {
  if (digits.size() % 2 != 0 || digits.size() < 2 * kMinKeyBytes ||
      digits.size() > 2 * kMaxKeyBytes ||
      digits.find_first_not_of("0123456789abcdefABCDEF") != std::string::npos) {
    return std::nullopt;
  }
  ClusterKey key;
  boost::algorithm::unhex(digits, std::back_inserter(key.secret));
  return key;
}

}  // namespace

ClusterKey generate_cluster_key() {
  ClusterKey key{Bytes(kGeneratedKeyBytes)};
  CHECK(gnutls_rnd(GNUTLS_RND_KEY, key.secret.data(), kGeneratedKeyBytes) == 0);
  return key;
}

Result<ClusterKey> read_cluster_key(const std::filesystem::path& path) {
  std::string text = TRY(read_text_file(path));
  struct stat attributes{};
  if (stat(path.c_str(), &attributes) != 0 || (attributes.st_mode & (S_IRWXG | S_IRWXO)) != 0) {
    return make_error(EPERM, fmt::format("key file {0} has mode {1:04o}, which gives other users "
                                         "access; run: chmod 600 {0}",
                                         path.string(), attributes.st_mode & ALLPERMS));
  }
  if (text.starts_with(kByteOrderMark)) {
    text.erase(0, kByteOrderMark.size());
  }
  const std::string prefix = fmt::format("{}:", kClusterKeyIdentity);
  std::istringstream lines(text);
  std::string line;
  for (size_t line_number = 1; std::getline(lines, line); ++line_number) {
    boost::algorithm::trim(line);
    if (!line.starts_with(prefix)) {
      continue;  // A psktool file may hold other identities.
    }
    if (auto key = decode_key(line.substr(prefix.size()))) {
      return std::move(*key);
    }
    return make_error(EINVAL,
                      fmt::format("{}:{}: expected a key of {} to {} bytes in hexadecimal after {}",
                                  path.string(), line_number, kMinKeyBytes, kMaxKeyBytes, prefix));
  }
  return make_error(EINVAL, fmt::format("key file {} has no line {}HEX; create one with: "
                                        "tandemfs keygen FILE",
                                        path.string(), prefix));
}

Status write_cluster_key(const std::filesystem::path& path, const ClusterKey& key) {
  return write_text_file(path,
                         fmt::format("{}:{:02x}\n", kClusterKeyIdentity, fmt::join(key.secret, "")),
                         S_IRUSR | S_IWUSR, IfExists::kFail);
}

}  // namespace tandemfs
