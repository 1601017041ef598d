#include "cli/commands.h"

#include <fmt/format.h>

namespace tandemfs {

int report_status(const Status& status) {
  if (status) {
    return 0;
  }
  fmt::print(stderr, "tandemfs: {}\n", status.error().to_string());
  return kFailureExitCode;
}

void add_setting_options(CLI::App& command, SettingSources& sources,
                         const std::vector<std::string_view>& names) {
  for (const std::string_view name : names) {
    const SettingDefinition& setting = *find_setting(name);
    command
        .add_option_function<std::string>(
            setting.get_flag(),
            [&sources, &setting](const std::string& text) { sources.flags[setting.name] = text; },
            std::string(setting.description))
        ->type_name(std::string(setting.value_name));
  }
}

void add_cluster_options(CLI::App& command, SettingSources& sources) {
  sources.default_config_file = kDefaultConfigFile;
  command
      .add_option(
          "--config", sources.config_file,
          fmt::format("TOML file of settings; flags override it (default: {})", kDefaultConfigFile))
      ->type_name("FILE");
  add_setting_options(command, sources, {"key_file", "block_server", "lock_servers", "lease"});
}

CLI::Option* add_size_option(CLI::App& command, const std::string& name, uint64_t& bytes,
                             const std::string& description) {
  return command.add_option(name, bytes, description)
      ->type_name("SIZE")
      ->transform(CLI::AsSizeValue(/*kb_is_1000=*/false).description(""))
      ->check(CLI::Range(uint64_t{1}, uint64_t{INT64_MAX}).description(""));
}

}  // namespace tandemfs
