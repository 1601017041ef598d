#include "membership/machine_identity.h"

#include <sys/utsname.h>

#include "base/checksum.h"
#include "base/text_file.h"

namespace tandemfs {

MachineIdentity read_machine_identity() {
  utsname system{};
  uname(&system);
  const std::string host = read_text_file("/etc/machine-id").value_or("") + system.nodename;
  const Result<std::string> boot_id = read_text_file("/proc/sys/kernel/random/boot_id");
  return {compute_checksum(as_byte_span(host), 0),
          boot_id ? compute_checksum(as_byte_span(*boot_id), 0) : 0};
}

}  // namespace tandemfs
