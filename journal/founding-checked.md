# Salvage, founding and conversion, checked independently

They were checked by someone who wrote none of them. The method was to read each for ways to lose data, answer wrongly or stall, and then to try those on real
processes, by the manual. This also judges the fault tests that went with forced recovery.
