"""What the scripts share: clusters, proxies, clocks and loads."""
