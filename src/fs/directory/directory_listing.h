#pragma once

#include <map>

#include "fs/directory/listing.h"
#include "fs/directory/listing_pacer.h"
#include "fs/transaction/session_runner.h"

namespace tandemfs {

// The listings of one node. DirectoryListing states the guarantees, and directory_listing.cc the
// protocol.
class DirectoryListings {
 public:
  explicit DirectoryListings(SessionRunner& runner) : runner_(runner) {}

  std::unique_ptr<DirectoryListing> open_listing(InodeId directory);
  const ListingPacer& get_pacer() const { return pacer_; }

 private:
  class Listing;
  class Scan;

  // The scans of a directory that have not ended.
  struct ScanQueue {
    size_t scan_count = 0;
    bool has_running_scan = false;
    std::weak_ptr<Scan> next_scan;  // It has not started.
    WaitQueue scan_ended;
  };

  // Returns a scan that starts after this call.
  std::shared_ptr<Scan> request_scan(InodeId directory);

  SessionRunner& runner_;
  ListingPacer pacer_;
  std::map<InodeId, ScanQueue> queues_;
};

}  // namespace tandemfs
