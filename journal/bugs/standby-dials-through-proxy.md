# A standby dialed its LAN through `HTTPS_PROXY`

A model tester found it on release 0.5.0. The standby got no copies while the proxy was out of reach, so it could not take over. The channel used the platform's connection for controllers.
It now uses `Platform::connect_lan_tcp`, which no proxy carries. The test is `a_connection_on_the_lan_bypasses_the_proxy`.
