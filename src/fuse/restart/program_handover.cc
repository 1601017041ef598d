#include "fuse/restart/program_handover.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/auxv.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <iomanip>
#include <iterator>
#include <sstream>

namespace tandemfs {
namespace {

// KIND REQUESTER "PROGRAM" [NAME DESCRIPTOR]...
constexpr const char* kHandoverVariable = "TANDEMFS_HANDOVER";
constexpr const char* kPreviousProgramName = "previous-program";
constexpr const char* kPreviousConfigurationName = "previous-configuration";
constexpr int kTrialTimeoutMs = 20'000;

std::vector<std::string> read_arguments() {
  std::vector<std::string> arguments;
  std::ifstream file("/proc/self/cmdline");
  for (std::string argument; std::getline(file, argument, '\0');) {
    arguments.push_back(argument);
  }
  return arguments;
}

// The file holds the key's length in one byte, the key and the text. Returns no file on failure.
FileDescriptor write_configuration_file(const ConfigurationCopy& copy) {
  Bytes content = {static_cast<uint8_t>(copy.key.size())};
  append_bytes(content, copy.key);
  append_bytes(content, as_byte_span(copy.config_text));
  FileDescriptor file(memfd_create(kPreviousConfigurationName, MFD_CLOEXEC));
  const bool is_written = write(file.get(), content.data(), content.size()) == std::ssize(content);
  return is_written ? std::move(file) : FileDescriptor();
}

std::optional<ConfigurationCopy> read_configuration_file(const FileDescriptor& file) {
  std::ifstream stream(fmt::format("/proc/self/fd/{}", file.get()));
  const Bytes content(std::istreambuf_iterator<char>(stream), {});
  ByteReader reader(content);
  const auto key_bytes = reader.read_struct<uint8_t>();
  const auto key = key_bytes ? reader.read_bytes(*key_bytes) : std::nullopt;
  if (!key) {
    return std::nullopt;
  }
  return ConfigurationCopy{std::string(as_string_view(reader.get_remaining())),
                           Bytes(key->begin(), key->end())};
}

}  // namespace

// NOLINTBEGIN(concurrency-mt-unsafe): a supervisor has one thread.
std::optional<ReceivedHandover> take_handover() {
  const char* const text = std::getenv(kHandoverVariable);
  if (text == nullptr) {
    return std::nullopt;
  }
  std::istringstream fields(text);
  unsetenv(kHandoverVariable);
  ReceivedHandover handover;
  int kind = 0;
  fields >> kind >> handover.requester_id >> handover.program_path;
  handover.kind = static_cast<Handover::Kind>(kind);
  std::string name;
  for (int descriptor = 0; fields >> name >> descriptor;) {
    fcntl(descriptor, F_SETFD, FD_CLOEXEC);
    (name == kPreviousProgramName ? handover.previous_program : handover.files[name]) =
        FileDescriptor(descriptor);
  }
  if (const auto entry = handover.files.extract(kPreviousConfigurationName)) {
    handover.previous_configuration = read_configuration_file(entry.mapped());
  }
  // A rollback runs the program by a descriptor's link.
  prctl(PR_SET_NAME, handover.program_path.filename().c_str());
  return handover;
}

std::filesystem::path find_program_path() {
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  return std::filesystem::absolute(reinterpret_cast<const char*>(getauxval(AT_EXECFN)));
}

Error execute_program(const std::filesystem::path& program, const Handover& handover,
                      const SupervisorFiles& files) {
  const FileDescriptor own_program(open("/proc/self/exe", O_PATH | O_CLOEXEC));
  std::vector<std::pair<std::string, int>> named_files = list_named_files(files);
  named_files.emplace_back(kPreviousProgramName, own_program.get());
  const FileDescriptor configuration_file =
      handover.previous_configuration ? write_configuration_file(*handover.previous_configuration)
                                      : FileDescriptor();
  if (configuration_file) {
    named_files.emplace_back(kPreviousConfigurationName, configuration_file.get());
  }
  std::ostringstream fields;
  fields << static_cast<int>(handover.kind) << ' ' << handover.requester_id << ' '
         << handover.program_path;
  for (const auto& [name, descriptor] : named_files) {
    fcntl(descriptor, F_SETFD, 0);
    fields << ' ' << name << ' ' << descriptor;
  }
  setenv(kHandoverVariable, fields.str().c_str(), /*replace=*/1);
  std::vector<std::string> arguments = read_arguments();
  std::vector<char*> pointers(arguments.size() + 1);
  std::ranges::transform(arguments, pointers.begin(),
                         [](std::string& text) { return text.data(); });
  execv(program.c_str(), pointers.data());
  const Error error = make_system_error(errno, "cannot run " + program.string()).value();
  unsetenv(kHandoverVariable);
  for (const auto& [name, descriptor] : named_files) {
    fcntl(descriptor, F_SETFD, FD_CLOEXEC);
  }
  return error;
}

Status run_trial(const std::filesystem::path& program_path, const ConfigurationCopy& configuration,
                 const SupervisorFiles& files) {
  const pid_t process_id = fork();
  if (process_id < 0) {
    return make_system_error(errno, "cannot fork");
  }
  if (process_id == 0) {
    // It must not change the service's stored files.
    unsetenv("NOTIFY_SOCKET");
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    spdlog::error(
        "{}", execute_program(
                  program_path,
                  {.program_path = program_path, .previous_configuration = configuration}, files)
                  .to_string());
    std::_Exit(EXIT_FAILURE);
  }
  const FileDescriptor process(static_cast<int>(syscall(SYS_pidfd_open, process_id, 0)));
  pollfd exit_event{process.get(), POLLIN};
  poll(&exit_event, 1, kTrialTimeoutMs);
  kill(process_id, SIGKILL);
  int status = 0;
  waitpid(process_id, &status, 0);
  if (WIFEXITED(status) && WEXITSTATUS(status) == kSuccessfulTrialExitCode) {
    return {};
  }
  return make_error(ENOEXEC,
                    fmt::format("a trial of {} has ended with {} {}", program_path.string(),
                                WIFEXITED(status) ? "status" : "signal",
                                WIFEXITED(status) ? WEXITSTATUS(status) : WTERMSIG(status)));
}
// NOLINTEND(concurrency-mt-unsafe)

}  // namespace tandemfs
