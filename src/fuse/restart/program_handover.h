#pragma once

// A supervisor replaces its program by `execve`, with the same arguments, and names its open files
// in the environment. It first runs the new program in a child, as a *trial*, which only checks
// that it can continue. See journal/reload.md.

#include <filesystem>

#include "base/bytes.h"
#include "fuse/restart/supervisor_files.h"

namespace tandemfs {

// What a program has read from its files. A rollback uses it, because a change of those files may
// be the reason for which the new program cannot serve.
struct ConfigurationCopy {
  std::string config_text;
  Bytes key;
};

struct Handover {
  enum class Kind : uint8_t { kTrial, kReload, kRollback };

  Kind kind = Kind::kTrial;
  pid_t requester_id = 0;              // The process that waits for a ReloadReply, or 0.
  std::filesystem::path program_path;  // Where later reloads find the installed program.
  std::optional<ConfigurationCopy> previous_configuration;
};

struct ReceivedHandover : Handover {
  NamedFiles files;
  FileDescriptor previous_program;
};

// Removes it from the environment.
std::optional<ReceivedHandover> take_handover();

// The path by which this process was started, without resolving symbolic links.
std::filesystem::path find_program_path();

// Returns only on failure.
Error execute_program(const std::filesystem::path& program, const Handover& handover,
                      const SupervisorFiles& files);

// A trial ends with this exit code if it can continue. An unrelated program is unlikely to.
inline constexpr int kSuccessfulTrialExitCode = 77;

// Runs the program at `program_path` as a trial, and kills it after a timeout.
Status run_trial(const std::filesystem::path& program_path, const ConfigurationCopy& configuration,
                 const SupervisorFiles& files);

}  // namespace tandemfs
