#pragma once

#include "fs/directory/listing.h"
#include "fs/directory/listing_pacer.h"
#include "fs/transaction/session_runner.h"

namespace tandemfs {

// DirectoryListing states the guarantees, and directory_listing.cc the protocol.
std::unique_ptr<DirectoryListing> create_directory_listing(SessionRunner& runner,
                                                           ListingPacer& pacer, InodeId directory);

}  // namespace tandemfs
