//! NBD's negotiation, from the greeting to the first request.
//!
//! A store with keys answers nothing but `STARTTLS` until TLS is up. The stream is read without a
//! buffer, so nothing sent in the clear can pass for having come through TLS.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use shoal_env::{Side, Stream};
use shoal_format::codec;
use shoal_format::limits::SECTOR;
use shoal_format::nbd::{self, option, reply};
use shoal_format::release::{Since, speaking};
use shoal_format::reservation::{Access, Hello, Welcome};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::Shared;
use crate::dialect::Dialect;
use crate::gate::{Gate, Session};

/// No honest client needs so many.
const MAX_OPTIONS: usize = 32;

pub async fn negotiate(
    shared: &Shared,
    gate: &Arc<Gate>,
    mut stream: Stream,
    is_local: bool,
) -> io::Result<(Stream, Session, Dialect)> {
    if shared.failure.get().is_some() {
        return Err(io::Error::other("the store has stopped"));
    }
    let delivery = shoal_env::Delivery::of(&stream);
    // Clients of a pair take whichever greets them.
    shared.until_leased().await;
    send(&mut stream, nbd::GREETING).await?;
    let flags = stream.read_u32().await?;
    if flags & !nbd::NO_ZEROES != nbd::FIXED_NEWSTYLE {
        return Err(io::Error::other("the client doesn't speak fixed newstyle NBD"));
    }
    let size = shared.medium.size();
    let export = [&size.to_be_bytes()[..], &nbd::EXPORT_FLAGS.to_be_bytes()].concat();
    let (link, release) = (shared.env.random(), shared.env.release());
    let anonymous =
        Hello { access: Access::Observer, link, attempt: 0, seen: None, written: None, is_witness: false };
    let (mut needs_tls, mut key, mut dialect) = (shared.env.has_keys(), None, Dialect::Simple);

    for _ in 0..MAX_OPTIONS {
        let (option, data) = receive(&mut stream).await?;
        let say = |kind, data: &[u8]| nbd::encode_option_reply(option, kind, data);
        let ack = say(reply::ACK, &[]);
        let (mut session, protocol) = (None, option::protocol_of(option).unwrap_or_default());
        let replies = match option {
            option::ABORT => {
                send(&mut stream, &ack).await?;
                break;
            }
            option::STARTTLS if needs_tls => {
                send(&mut stream, &ack).await?;
                ((stream, key), needs_tls) = (shared.env.authenticate(stream, Side::Server).await?, false);
                continue;
            }
            option::STARTTLS => say(reply::POLICY, b"TLS is off, or on already"),
            // This oldest option has no way to be refused.
            option::EXPORT_NAME if needs_tls => break,
            _ if needs_tls => say(reply::TLS_REQUIRED, b"use the cluster's keys"),
            // A client of ours would take silence for a restart, and dial for ever.
            _ if let Err(why) = gate.judge_key(key).await => {
                session = Some(Err(why));
                let why = why.in_protocol(protocol);
                match protocol {
                    0 => say(reply::POLICY, why.to_string().as_bytes()),
                    _ => say(reply::ACK, &codec::encode(&Err::<Welcome, _>(why))),
                }
            }

            _ if release.protocols().contains(&protocol) => {
                let hello: Hello =
                    speaking(protocol, || codec::decode(&data, "hello")).map_err(io::Error::other)?;
                if hello.access == Access::Observer {
                    delivery.retransmit_soon();
                }
                let is_free = match is_local {
                    true => Ok(()),
                    false => shared.earlier_release.wait_until_gone(&shared.env, &shared.medium).await,
                };
                let opened = match is_free {
                    Ok(()) => gate.open(&hello).await.map_err(|why| why.in_protocol(protocol)),
                    Err(why) => Err(why),
                };
                let welcome = {
                    let state = &gate.inner.lock().state;
                    Welcome {
                        size,
                        progress: state.past.now,
                        copy: state.copy.clone(),
                        release: release.clone(),
                        declared_copy: Since(shared.declared_copy.get().cloned()),
                        may_be_cut_short: Since(
                            shared.is_end_in_doubt.load(SeqCst) && !gate.has_had_writer.load(SeqCst),
                        ),
                    }
                };
                let verdict =
                    say(reply::ACK, &speaking(protocol, || codec::encode(&opened.as_ref().map(|_| welcome))));
                (session, dialect) = (Some(opened), Dialect::Shoal(protocol));
                verdict
            }
            // There is one export, whatever name it is asked for by.
            option::LIST => [say(reply::SERVER, &[0; 4]), ack].concat(),
            option::EXPORT_NAME => {
                session = Some(Ok(gate.open(&anonymous).await.map_err(io::Error::other)?));
                [&export[..], if flags & nbd::NO_ZEROES == 0 { &[0; 124] } else { &[] }].concat()
            }
            option::INFO | option::GO => match gate.open(&anonymous).await {
                Ok(opened) => {
                    session = (option == option::GO).then_some(Ok(opened));
                    // Information 0 is the export, and 3 the least, best and most bytes in a request.
                    let sizes = [1, SECTOR as u32, nbd::MAX_REQUEST].map(u32::to_be_bytes);
                    let info = |kind, data: &[u8]| say(reply::INFO, &[&[0, kind], data].concat());
                    [info(0, &export), info(3, sizes.as_flattened()), ack].concat()
                }
                Err(why) => say(reply::POLICY, why.to_string().as_bytes()),
            },
            option::STRUCTURED_REPLY => {
                dialect = Dialect::Structured;
                ack
            }
            option::LIST_META_CONTEXT | option::SET_META_CONTEXT => match nbd::decode_queries(&data) {
                Some(queries) if dialect == Dialect::Structured => {
                    let lists = option == option::LIST_META_CONTEXT;
                    let lists_all = lists && (queries.is_empty() || queries.contains(&&b"base:"[..]));
                    let id = if lists { 0 } else { nbd::ALLOCATION_ID };
                    let context = say(reply::META_CONTEXT, &[&id.to_be_bytes(), nbd::ALLOCATION].concat());
                    if lists_all || queries.contains(&nbd::ALLOCATION) {
                        [context, ack].concat()
                    } else {
                        ack
                    }
                }
                _ => say(reply::INVALID, &[]),
            },
            _ => {
                shared.earlier_release.hear(option, shared.env.now());
                say(reply::UNSUPPORTED, &[])
            }
        };
        shared.until_leased().await;
        send(&mut stream, &replies).await?;
        if let Some(opened) = session {
            return Ok((shared.env.until_revoked(stream, key), opened.map_err(io::Error::other)?, dialect));
        }
    }
    Err(io::Error::other("the client never opened the disk"))
}

async fn receive(stream: &mut Stream) -> io::Result<(u32, Vec<u8>)> {
    let mut header = [0; nbd::OPTION_BYTES];
    stream.read_exact(&mut header).await?;
    let (option, len) = nbd::decode_option(&header).map_err(io::Error::other)?;
    let mut data = vec![0; len];
    stream.read_exact(&mut data).await?;
    Ok((option, data))
}

async fn send(stream: &mut Stream, bytes: &[u8]) -> io::Result<()> {
    stream.write_all(bytes).await?;
    stream.flush().await
}
