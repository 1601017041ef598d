#pragma once

#include "fs/transaction/transaction.h"

namespace tandemfs {

Result<Attributes> look_up_name(Transaction& transaction, const Credentials& caller,
                                InodeId directory_id, std::string_view name);

}  // namespace tandemfs
