//! Times `GET /v1/picture` over loopback, from the request to the last byte.

#[path = "../tests/api/incident.rs"]
mod incident;

use std::io;

use criterion::{Criterion, criterion_group, criterion_main};
use firemesh_node::api::{self, ApiConfig};

fn benchmark_picture(criterion: &mut Criterion) {
    for unit_count in [600, 6000] {
        let config = ApiConfig {
            listen: "127.0.0.1:0".parse().unwrap(),
            ..ApiConfig::default()
        };
        let address = api::start_server(&config, incident::create_node(unit_count)).unwrap();
        let agent = ureq::Agent::config_builder()
            .proxy(None)
            .build()
            .new_agent();
        let url = format!("http://{address}/v1/picture");
        criterion.bench_function(&format!("get_picture/{unit_count}"), |bencher| {
            bencher.iter(|| {
                let mut body = agent.get(&url).call().unwrap().into_body().into_reader();
                io::copy(&mut body, &mut io::sink()).unwrap()
            });
        });
    }
}

criterion_group!(benches, benchmark_picture);
criterion_main!(benches);
