#pragma once

// Makes another build of tandemfs by changing the Versions in a copy of the program.

#include "base/versions.h"
#include "cluster/local_cluster.h"

namespace tandemfs {

// Returns the content of a program with the version "next".
inline std::string make_next_build(const std::function<void(Versions&)>& change = [](Versions&) {
}) {
  std::string content = read_file(make_tandemfs_command({}).front());
  Versions versions = get_versions();
  const size_t offset = content.find(as_string_view(get_struct_bytes(versions)));
  versions.program = {"next"};
  change(versions);
  return content.replace(offset, sizeof(versions), as_string_view(get_struct_bytes(versions)));
}

// Replaces an executable file as a package manager does.
inline void install_file(const Path& path, std::string_view content) {
  const Path new_path = path.string() + ".new";
  write_file(new_path, content);
  std::filesystem::permissions(new_path, std::filesystem::perms::owner_all);
  std::filesystem::rename(new_path, path);
}

}  // namespace tandemfs
