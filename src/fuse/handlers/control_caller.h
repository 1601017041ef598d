#pragma once

// The permission check of a control file's ioctl, for which the kernel has checked nothing but the
// path to that file. The filesystem checks modes, ACLs and sticky directories with the credentials
// from here. They grant no capability to another user than 0.

#include <initializer_list>

#include "fuse/handlers/context.h"

namespace tandemfs {

class ControlCaller : boost::noncopyable {
 public:
  ControlCaller(MountContext& context, const Request& request);

  // They refer to this object.
  const Credentials& get_credentials() const { return credentials_; }
  // The filesystem assumes that user 0 has every capability. Returns false for a user 0 that lacks
  // one of `capabilities` in the node's user namespace.
  bool has_assumed_capabilities(std::initializer_list<int> capabilities) const;
  // Whether the caller sees a second mount of the volume or a mount inside it, or that is unknown.
  bool may_see_other_mounts();

 private:
  MountContext& context_;
  Credentials credentials_;
  std::optional<bool> may_see_other_mounts_;
};

}  // namespace tandemfs
