#pragma once

// Expected failures: one for each open bug of journal/bugs/README.md.
//
// A test checks its set-up with ordinary assertions, which fail it. It then passes only the promise
// that the bug breaks to one of these macros, as its last statement. ctest reports a broken promise
// as skipped, with the line "expected failure".

#include <gtest/gtest.h>

// For a bug that depends on a race. The test passes if the bug did not show.
#define EXPECT_INTERMITTENT_BUG(bug_id, is_promise_kept) \
  if (is_promise_kept) {                                 \
  } else                                                 \
    GTEST_SKIP() << "expected failure, bug " << (bug_id) << ": " #is_promise_kept " is false. "

// For a bug that shows every time. The test fails once the promise is kept, and then belongs with
// the regression tests.
#define EXPECT_KNOWN_BUG(bug_id, is_promise_kept)                                         \
  if (is_promise_kept) {                                                                  \
    ADD_FAILURE() << "bug " << (bug_id) << " did not show: " #is_promise_kept " is true"; \
  } else                                                                                  \
    GTEST_SKIP() << "expected failure, bug " << (bug_id) << ": " #is_promise_kept " is false. "
