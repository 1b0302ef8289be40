//! The library has no handles, and still must not change a program that runs elsewhere.

use shoal_node::{SetAttr, Use};
use shoal_sim::model::Op;

use super::*;

#[test]
fn the_library_changes_no_running_program_whatever_its_mode() {
    play(0..4, small(), async |_, [runner, writer]| {
        let ino = tagged_file(&writer, "program").await;
        writer.call(Op::Permit { ino, mode: 0o755, uid: 0 }).await.unwrap();
        let running = runner.node.begin_use(ino, Use::Running).await.unwrap();
        for mode in [0o755, 0o644] {
            writer.call(Op::Permit { ino, mode, uid: 0 }).await.unwrap();
            let (node, cut) = (&writer.node, SetAttr { size: Some(1), ..SetAttr::default() });
            let outcomes = [
                node.write(ino, 0, b"new").await,
                node.append(ino, b"new").await,
                node.punch_hole(ino, 0, 1).await,
                node.copy(ino, 0, ino, 3, 1).await.map(drop),
                node.set_attr(ino, cut).await.map(drop),
            ];
            assert_eq!(outcomes, [const { Err(Error::TextBusy) }; 5]);
        }
        drop(running);
        writer.write(ino, 0, "new".into()).await.unwrap();
        let _running = runner.node.begin_use(ino, Use::Running).await.unwrap();
        assert_eq!(writer.node.write(ino, 0, b"again").await, Err(Error::TextBusy));
    });
}
